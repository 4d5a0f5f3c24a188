# `revoke` missed nodes whose secret came from a fast clock

**Found by** the outside test of the operator's tools.

**Seen** `revoke a/node` said that it had revoked them, but the nodes stayed, and their secret admitted more.

**Cause** The secret bore the root's version, which was ahead of the gateway's, so the revocation came before the nodes' joining.

**Fix** A gateway raises its record's version to that of the nodes' invitation when it admits one. A secret that no node has used yet cannot be told from one that was made after the revocation: a second `revoke` ends it.

**Test** `operator/clocks.rs`, `nodes_are_revoked_although_their_secret_came_from_a_fast_clock`.

**Cost** One more record for each new secret.
