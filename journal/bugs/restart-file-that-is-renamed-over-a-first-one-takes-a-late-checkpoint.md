# A restart file that was renamed over a first one took a late checkpoint

**Found by** the outside review of the fix for restart files with only a header.

**Seen.** Rank 0 wrote its first state directly, and renamed longer ones into place. After a restart in the second step the job exited with 0 and had that step's row twice.

**Cause.** The first file was still awaited, and the next `MPI_Allreduce` took the longer one for a late part of it.

**Fix.** A rename onto a file ends the wait for it.

**Test.** `a_file_that_is_renamed_over_a_shorter_one_takes_no_checkpoint_in_the_next_step` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** None.
