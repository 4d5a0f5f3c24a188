# A working folder stopped following after `mkdir` or `realpath`

**Found by** the outside test of the shared folder.

**Seen.** Another node moved a rank's working folder twice. The rank called `mkdir` and `stat` on each new path, and its `../summary`
went to an old parent.

**Cause.** [A thread's second lookup without a use](rank-in-a-moved-folder-writes-into-its-old-parent.md) was taken for
Linux's retry, and given a new number for good. But `mkdir` and `realpath` end without using the number, and `chmod` was not counted.

**Fix.** Until it uses one, the thread is given the old number and the new in turns. Linux looks again when an answer differs from
the entry that it has, so each call ends with the old number if Linux could move its entry, and with the new one if not.

**Test.** `calls_that_never_use_a_moved_folder…` in `aliases.rs`, and the habit `making_sure` in `testing/system/tests/folder`.

**Cost.** One more lookup at the node's own site for each such call. Between the two, another process's `getcwd` in that folder fails.
