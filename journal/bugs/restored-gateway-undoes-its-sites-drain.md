# A restored gateway undid its site's drain

**Found by** the outside test of the operator's tools.

**Seen** A gateway that came back from a backup admitted a user, and its drained site got work again.

**Cause** A later record had to include an earlier one's members and revocations, but not its orders.

**Fix** It must include the orders too, and the gateway takes them over.

**Test** `model/src/membership.rs`, `a_restored_gateway_takes_over_the_orders_that_it_has_lost`.

**Cost** None.
