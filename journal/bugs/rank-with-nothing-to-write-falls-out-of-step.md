# A rank with nothing to write fell out of step

**Found by** the review of the checkpoints' fix.

**Seen.** Every rank opened its restart file at each step, and wrote it only if its state had changed. After a node's death the job exited with 0 and gave 810 for 775.

**Cause.** Since [the fix for HDF5](hdf5-restart-file-doubles-rows.md), a close that leaves the file as it was takes no checkpoint. Ranks are paired by count, so the idle rank's checkpoints were paired with earlier ones of the others.

**Fix.** Such a close may be a step with nothing to write, which should count, or a look by one rank alone, which should not. The calls are the same. So each rank's looks are counted, also those with MPI-IO, and the scheduler saves a checkpoint only if all ranks had as many: then both readings give the same pairs. Otherwise it is skipped, and the job's log says what to change.

**Test.** `a_rank_with_nothing_to_write_is_not_paired_with_another_step` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** Availability: while the counts differ no checkpoint is saved, and a restart goes back to the last one at which they were equal. At 6ee5efc3 such a program's checkpoints were saved: rightly for an idle rank, and wrongly for a look by one rank. Format: a checkpoint's list has the counts, and sites that send them may get a new command.
