# Secrets from the root key's second copy cut off added replicas

**Found by** the outside test of the operator's tools.

**Seen** `init` and `up` exited with 0, and two replicas of five were shut out.

**Cause** A later charter was refused only if it lacked a revocation or a dismissal.

**Fix** `up`, and the gateway that it tells, also refuse one that lacks a listed gateway or replica without dismissing it.

**Test** `keys::a_copy_of_the_root_that_has_missed_a_new_replica_is_refused`.

**Cost** None.
