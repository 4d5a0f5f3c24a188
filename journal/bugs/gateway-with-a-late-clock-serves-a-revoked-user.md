# A gateway with a late clock served a revoked user

**Found by** the outside test of the known limits.

**Seen** With one gateway's clock two years behind, a revoked user still ran jobs through it.

**Cause** Records' versions follow the clock, and a host dropped any that was over a year ahead of its own, with the revocations in it. The scheduler left the check to the gateways.

**Fix** The bound, which is there only so that a next version exists, is now a century. The scheduler also refuses every request of a user whom it knows to be revoked.

**Test** `operator/clocks.rs`, `a_gateway_whose_clock_is_late_spoils_no_certificate_and_hears_of_revocations`. The scheduler's own check: `replica/tests/requests.rs`, `a_revoked_user_is_refused_until_she_has_joined_again`.

**Cost** A dismissed gateway's certificates last for one lifetime from the dismissal's version. After an order under a clock that was far ahead, they last longer by that much, unless the gateway is revoked.
