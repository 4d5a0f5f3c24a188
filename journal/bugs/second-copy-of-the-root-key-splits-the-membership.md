# The root key's second copy split the membership

**Found by** the outside test of the operator's tools.

**Seen** After a revocation with the first copy, the second added a gateway of which nobody heard. Every later order with that copy failed.

**Cause** A charter is taken only if it is later and has all revocations, so neither side took the other's, and nobody said so.

**Fix** Gateways refuse such a charter, and `up` says why. Used on a gateway's host, the copy signs a charter with the revocations and dismissals of both, which all take.

**Test** `operator/keys.rs`, `a_copy_of_the_root_that_has_missed_a_revocation_is_refused_and_catches_up`.

**Cost** If no gateway answers the new one, nobody can object. It then stays apart until `init` is run on a gateway's host, and `up` on its own.
