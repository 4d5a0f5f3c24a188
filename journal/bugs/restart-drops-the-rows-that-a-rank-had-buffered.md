# A restart dropped the rows that a rank had buffered

**Found by** the second outside test of the clients.

**Seen.** A C++ program with `sync_with_stdio(false)` was killed once. Rows 1 to 7 of 12 were in no output, and `mpirun` exited with 0.

**Cause.** A rank's output is a terminal, but `std::cout` does not ask. Its rows were still in the process at the checkpoint, and the restart went on after them.

**Fix.** A rank that takes a checkpoint, by a call or by a file, first flushes `std::cout`, and C's streams to files and to its standard output. Under `--checkpoint-on` the other ranks do not learn of a checkpoint, so their `std::cout` is made unbuffered in `MPI_Init`.

**Not covered.** Rows for a *file* that wait in a Fortran unit, a C++ file stream or a Python object, and the other ranks' files under `--checkpoint-on`. Nothing lists C++'s streams, and Fortran's call that flushes all units waits for the one that is being closed. The program's own restart loses these rows on one cluster too. The guide now says to flush them.

**Test.** `rows_that_ranks_had_buffered_are_in_the_checkpoint` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** Under `--checkpoint-on`, each `<<` to `std::cout` of a rank other than 0 is a system call. With `sync_with_stdio(false)`, no other thread may be using `std::cout` while one takes a checkpoint.
