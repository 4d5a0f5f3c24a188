# An HDF5 restart file doubled a step

**Found by** the outside test of MPI jobs.

**Seen.** After a restart one step's rows appeared twice, with exit 0.

**Cause.** HDF5 opens an existing file for reading and writing, and closes it, before it empties it. That took a checkpoint of the old restart file with the new step's rows. Fortran's `OPEN` does the same to a file that it only reads.

**Fix.** When a matching file is opened for reading and writing and is not emptied, its length and time are noted. If they are the same at the last close, and the file is not mapped for writing, no checkpoint is taken.

**Test.** `a_library_that_only_looks_at_a_file_takes_no_checkpoint` in `testing/system/tests/mpi/checkpoints.rs`, with HDF5, NumPy and Fortran.

**Cost.** Such an open waits up to 20 ms if the file has only just been written, so that the next write is sure to change its time. A rank that opens a file so and writes nothing no longer counts it, and [ranks that differ in this have their checkpoints skipped](rank-with-nothing-to-write-falls-out-of-step.md).
