# Software with a short prefix waited for ever

**Found by** the second outside test of the operator's tools.

**Seen.** A binary in a packed environment had no room for the node's path. The node unpacked it every 2 s, and the job never ended.
A path that was too long did the same.

**Cause.** Both errors counted as the node's own trouble, like a full disk, and not as the archive's.

**Fix.** Both are refusals, which fail the job with the reason.

**Test.** `a_binary_without_room_for_the_nodes_path_is_refused` and `a_path_that_is_too_long_for_the_node_is_refused` in `crates/runtime/software`.

**Cost.** None.
