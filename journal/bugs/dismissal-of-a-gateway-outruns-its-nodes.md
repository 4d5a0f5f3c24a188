# A gateway's revocation ended the running nodes, if its successor had just started

**Found by** `changes::nodes_follow_their_site_to_a_new_gateway`, which failed in CI, and in 2 of 39 runs at a load of 290.

**Seen** A gateway was added, the old one was dismissed at once, and later revoked. The site's node was shut out for good, although it had run throughout.

**Cause** A node is freed of a dismissed sponsor only by a gateway to which it was connected before the dismissal. `dismiss` did not wait for that. The rule came with the fix of a dismissed gateway's key.

**Fix** A gateway's health says how many nodes it has, and `dismiss` waits until the others have as many as the one that leaves.

**Test** `changes::a_gateway_is_dismissed_only_once_its_nodes_have_joined_its_successor`. The test that found it is unchanged.

**Cost** One more field in a message. `dismiss` takes up to 30 s longer, and then warns and goes on. If the old gateway is dead or is replaced under its own name, nothing can be awaited, and its revocation still ends the nodes that no other gateway knew.
