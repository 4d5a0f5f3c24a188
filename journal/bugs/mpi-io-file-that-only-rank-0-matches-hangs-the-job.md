# A file of MPI-IO that matched for rank 0 alone hung the job

**Found by** the review of the checkpoints' fix.

**Seen.** Two ranks opened one file in rank 0's `$GRIDSPAN_CHECKPOINT`, under `--checkpoint-on 'restart/*.bin'`, and hung with no fault.

**Cause.** Each rank tried the pattern within its own folders, so only rank 0 began to duplicate the communicator.

**Fix.** The ranks first agree on whether the file matches for any of them.

**Test.** `a_file_of_mpi_io_that_matches_for_one_rank_alone_takes_a_checkpoint` in `testing/system/tests/mpi/checkpoints.rs`, under both MPIs.

**Cost.** In a job with a pattern, one small reduction for each `MPI_File_open` that may write.
