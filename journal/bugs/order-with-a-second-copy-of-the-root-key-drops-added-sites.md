# An order with a second copy of the root key dropped sites that the first had added

**Found by** the outside test of the operator's tools.

**Seen** The second copy made secrets offline, and then revoked a user on a gateway's host. That cut off two sites, with exit 0.

**Cause** A copy learnt from the gateway only if its own charter was older or lacked a revocation. The offline `init` had made it newer.

**Fix** It also learns if it lacks a gateway or a replica that it has not dismissed.

**Test** `operator/keys.rs`, `an_order_with_a_copy_of_the_root_that_has_missed_a_new_replica_keeps_it`.

**Cost** What that copy had changed offline, and `up` would refuse, has to be made again.
