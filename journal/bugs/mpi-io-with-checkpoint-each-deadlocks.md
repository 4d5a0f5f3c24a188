# MPI-IO under --checkpoint-each deadlocked

**Found by** the outside test of the shared folder.

**Seen.** With no fault, the job stood still at about step 32.

**Cause.** Rank 0 counted two checkpoints a step, and then waited for the other ranks.

**Fix.** See [mpi-io-restart-file-hangs-the-job](mpi-io-restart-file-hangs-the-job.md).

**Test.** `a_rank_that_is_far_ahead_does_not_wait_for_another` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** As there.
