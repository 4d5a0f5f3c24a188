# A job with a restart file of MPI-IO stood still after step 31

**Found by** the outside test of MPI jobs.

**Seen.** With no fault, the job hung for good.

**Cause.** Rank 0 counted two checkpoints a step. Once it was 32 ahead it waited for the other ranks, which waited for it.

**Fix.** The count is [now right](mpi-io-restart-file-mixes-steps.md). Besides, a rank that is far ahead waits only while its site is saving something. Once the site has been idle for 5 s it goes on, and each new snapshot replaces the one before. A checkpoint whose snapshot has gone is skipped.

**Test.** `a_rank_that_is_far_ahead_does_not_wait_for_another` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** Ranks that drift over 32 checkpoints apart are no longer held together, and get fewer checkpoints. While no checkpoint can be saved, what a rank overwrites in the job's folder stays on its node's disk. A node has one new message and one new channel.
