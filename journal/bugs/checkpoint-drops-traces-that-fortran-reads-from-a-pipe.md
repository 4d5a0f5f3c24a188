# A checkpoint dropped what Fortran had read from a pipe, and garbled asynchronous writes

**Found by** the outside test of the clients.

**Seen.** With no fault, a job read 100 traces of 1,000, and another wrote 352 wrong ones. Both exited with 0.

**Cause.** Every numbered unit was flushed. That drops what a unit has read ahead, and races with the library's thread for asynchronous writes.

**Fix.** Besides the standard output and error, only the units of regular files that can be written are flushed, and no asynchronous one.

**Test.** `a_checkpoint_leaves_alone_a_unit_that_reads_a_pipe_or_is_written_in_the_background` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** Asynchronous units, and the files of a libgfortran before release 8, are the program's to flush.
