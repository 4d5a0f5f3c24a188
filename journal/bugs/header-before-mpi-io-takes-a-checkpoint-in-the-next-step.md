# A header before MPI-IO took a checkpoint in the next step

**Found by** the outside review of the fix for restart files with only a header.

**Seen.** Rank 0 wrote a header, and all ranks filled the file with MPI-IO. After a restart the job exited with 0 and had one step's row twice.

**Cause.** The file was still awaited from the header's close. The next step's `MPI_Allreduce` found it longer, took that for a late part, and took a checkpoint.

**Fix.** `MPI_File_close` ends the wait. It also shows that the first close was a header's, so later headers do not count.

**Test.** `a_file_that_mpi_io_has_filled_takes_no_checkpoint_in_the_next_step` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** One more `stat` at each such close.
