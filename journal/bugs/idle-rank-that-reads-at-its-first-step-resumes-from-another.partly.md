# An idle rank that read its file again resumed from another step

**Found by** the outside test of the clients.

**Seen.** Under `--checkpoint-each`, a restarted job exited with 0 and gave 77 for 71.

**Cause.** Rank 1 had read its file as read-only, which is no look. So its idle step passed for the look with which rank 0 read its own.

**Fix.** A look that follows such a reading counts twice, so the ranks' looks differ, and their checkpoints are skipped.

**What is left.** An idle rank whose calls are exactly those with which the others only read cannot be told from them.

**Test.** `a_rank_that_reads_its_file_again_at_an_idle_first_step_is_not_taken_to_be_in_step` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** If only some ranks read their file in both ways at the start, checkpoints are skipped until a collective call lies between two.
