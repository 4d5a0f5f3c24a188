# An empty marker beside a file of MPI-IO took no checkpoint

**Found by** the review of the fix for headers before MPI-IO, which had caused it.

**Seen** A restart found the data without its marker, and repeated a step, with exit 0.

**Cause** Once MPI-IO had filled a file that was created empty, no empty file counted any more.

**Fix** Filling by MPI-IO no longer says anything about other empty files.

**Test** `mpi/checkpoints.rs`, `a_marker_beside_a_file_that_mpi_io_has_filled_takes_a_checkpoint`.

**Cost** None.
