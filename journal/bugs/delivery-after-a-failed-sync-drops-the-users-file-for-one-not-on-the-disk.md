# A delivery swapped the user's file for one that was not on the disk

**Found by** an independent test of syncs and power cuts.

**Seen.** The disk failed writes for a moment while `mpirun` followed a table. It exited with 5, `wait` then exited with 0, and after a remount 98% of the table was zeros.

**Cause.** Linux reports a lost write to one sync only, and keeps the pages as if they were clean. The second attempt compared the followed copy through those pages, kept it, and dropped both the synced draft and the original.

**Fix.** A file keeps its inode only if it has been synced, dropped from memory, and read back from the disk with the draft's bytes. Otherwise the draft replaces it. A record of the failed sync in the journal was rejected, since any other program's sync can take the error. Writing the bytes again was rejected too: nothing says that a file system retries the blocks that it gave up on. A folder that cannot be opened for a passing reason now fails the delivery, where its sync used to be skipped.

**Test.** `a_followed_file_that_cannot_be_synced_is_replaced_by_its_durable_draft` in `testing/system/tests/jobs/own_files.rs`. It fails the sync; the reading back was shown on an ext4 whose blocks failed.

**Cost.** Each followed file is synced once more and read from the disk. Not measured. Pages that a process has mapped are not dropped.
