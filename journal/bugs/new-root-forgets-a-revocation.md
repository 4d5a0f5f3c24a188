# A new root forgot a revocation

**Found by** the outside test of the operator's tools.

**Seen** A user was revoked with the old root after the new one had been made. Once the gateways had changed, she worked again.

**Cause** The new charter replaced the old one whole.

**Fix** As it changes, a gateway copies into its own record the revocations that the new charter lacks. Those of its own site count everywhere, and the others at its site. A dismissal cannot be kept so, and `up --new-root` then asks for another new root.

**Test** `operator/keys.rs`, `what_the_old_root_orders_after_the_new_one_is_made_is_not_forgotten`.

**Cost** A thief's revocations are kept too. Those whom he has revoked must be invited again.
