# A new root shut out a gateway that had been replaced since it was made

**Found by** the outside test of the operator's tools.

**Seen** The site was cut off, and the replaced host's key was a gateway again. Replicas that had been added meanwhile were shut out too.

**Cause** Only revocations and dismissals were compared.

**Fix** A gateway also refuses a new root that lacks a gateway or a replica that has come since, and says what to do.

**Test** `keys::a_new_root_is_refused_if_a_gateway_has_been_replaced_since_it_was_made`.

**Cost** The operator must then make another key.
