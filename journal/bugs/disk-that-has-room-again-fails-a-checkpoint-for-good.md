# A full disk that had room again could fail the job

**Found by** the review of the checkpoints' fix.

**Seen.** By reading only: a checkpoint that was refused for a full disk could fail the job, where it should restart without the node.

**Cause.** The error did not say in its kind that the disk was full. So the node looked at the disk again, and blamed the job if it then had room.

**Fix.** The error is now `ENOSPC`, which needs no second look.

**Test.** `a_restart_file_that_a_full_disk_has_cut_short_replaces_no_checkpoint` in `testing/system/tests/mpi/checkpoints.rs` demands that error. It does not stage the race.

**Cost.** None.
