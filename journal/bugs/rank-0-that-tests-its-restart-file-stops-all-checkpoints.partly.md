# No checkpoint was saved if rank 0 tested that it could write its restart file

**Found by** the outside test of the clients.

**Seen.** Under `--checkpoint-each`, none of six was saved.

**Cause.** The test was taken for a step with nothing to write, whose number kept rank 0 ahead for good.

**Fix.** It takes a number only if a collective call lies between the reading and it. Otherwise it only marks the rank's looks.

**What is left.** A test that follows a collective call still ends the checkpoints, which the job's log says.

**Test.** `no_barrier_saves_an_open_file_and_no_test_of_one_ends_the_checkpoints` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** If a rank is idle at its first step, and no collective call has come since it read its file, all checkpoints are skipped.
