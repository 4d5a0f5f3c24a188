# A node would not start after a power cut

**Found by** the outside test of the operator's tools.

**Seen.** A kernel had a write-protected folder when its host died. The node then failed at every start, since it could not empty
its scratch folder.

**Cause.** At its start it did not restore folders' permissions, as it does when a sandbox ends.

**Fix.** Both use [`remove_tree`](deep-folders-crash-the-node.md), which does.

**Test.** `folders_are_removed_however_deeply_a_kernel_has_nested_them` in `crates/runtime/executor/tests/kernels.rs` leaves a
closed folder too, which shows only under an ordinary account.

**Cost.** None.
