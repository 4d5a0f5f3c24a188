# Kernels read a closed export that had been replaced

**Found by** the outside test of the operator's tools.

**Seen.** The owner of a closed export within an open one moved a new version into its place. Later kernels of a barred user's running job read it.

**Cause.** A sandbox's cover is a mount on the folder that was there. Sandboxes serve many chunks, and were given up only when the list of closed paths changed.

**Fix.** The node also compares the inodes at those paths, at the `hidden` ones, and at its account's credentials if its home is shown.

**Limits.** As with a change of rules, it takes a second, and a kernel that has started keeps what it sees. Keys that the search of an export has found are not followed.

**Test.** `kernels_that_start_after_a_closed_export_is_replaced_do_not_see_it` in `testing/system/tests/site/rules.rs`.

**Cost.** One `stat` a second for each such path and each user with work on the node. Waiting kernels start again after a replacement.
