# A full disk saved an empty checkpoint over a good one

**Found by** the outside test of the clients.

**Seen.** A write into `$GRIDSPAN_CHECKPOINT` failed for lack of room. The empty file became the checkpoint, and the job restarted from it and failed for good.

**Cause.** The close of such a file succeeds, and an empty file needs no room to be copied.

**Fix.** A node whose disk is full takes no checkpoint. The job restarts without that node, from the last one that was saved.

**Test.** `a_restart_file_that_a_full_disk_has_cut_short_replaces_no_checkpoint` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** A look at the disk's free space for each checkpoint. A disk that has room again by the time of the close is not noticed.
