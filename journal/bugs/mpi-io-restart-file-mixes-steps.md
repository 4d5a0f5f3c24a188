# A restart file of MPI-IO mixed two steps

**Found by** the outside test of MPI jobs.

**Seen.** After a node's death, rank 0 went on from an earlier step than the other ranks, and the job exited with 0 and a wrong answer.

**Cause.** Every close of a writable descriptor took a checkpoint, and ranks' checkpoints were paired by count. Inside `MPI_File_open` the MPIs make and close the file, or lock files beside it, on rank 0 alone.

**Fix.** Nothing counts inside `MPI_File_open` and `MPI_File_close` (`interpose/src/mpi_io.rs`). After the close the ranks agree on whether any of them wrote, and if so each takes one checkpoint. They also agree on its number: a rank that has taken fewer passes over the numbers between, and those checkpoints are skipped. Files that ranks close separately are still paired by count.

**Test.** `a_restart_file_of_mpi_io_counts_once_when_all_ranks_have_written_it` in `testing/system/tests/mpi/checkpoints.rs`, under both MPIs.

**Cost.** For a matching file only: one duplicate of the communicator and a wait of up to 20 ms at the open, and two small reductions at the close. Ranks have two new requests.
