# A new root and then a new gateway's host stranded a user

**Found by** the outside test of the operator's tools.

**Seen** A user who had not renewed in between did not believe her site's gateway.

**Cause** She could hear of the new root only from a gateway that she believed.

**Fix** A member that does not believe a gateway asks it for the membership all the same, and takes what is signed by those that it does believe. The old gateway's choice of root is among that.

**Test** `operator/keys.rs`, `a_user_who_has_missed_both_a_new_root_and_a_new_gateway_follows`.

**Cost** A refused connection is followed by one more handshake. A user who misses two roots with a new host between them still needs an invitation.
