# A replica that was off for a day rejected its site's new gateway

**Found by** the outside test of the operator's tools.

**Seen** It came back after the new gateway's invitation had expired, and never rejoined.

**Cause** It could not tell that the invitation had been used in time, and could hear that only through that gateway.

**Fix** When a gateway's ticket expires, the others that have heard from it vouch for it in their records. The replica asks the stranger for the membership, and finds their word in it.

**Test** `operator/keys.rs`, `a_replica_that_was_off_until_its_new_gateways_invitation_expired_comes_back`.

**Cost** Each gateway signs one more record whenever invitations expire that the charter does not cover.
