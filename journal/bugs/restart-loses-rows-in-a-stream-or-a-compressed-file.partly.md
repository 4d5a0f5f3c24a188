# A restart lost rows in a C++ stream, an asynchronous unit or a compressed file

**Found by** an independent test of MPI jobs.

**Seen.** Rows from before the checkpoint were missing, or the archive could not be unpacked, with exit 0.

**Cause.** Those buffers were neither flushed nor noticed.

**Fix.** Asynchronous units are flushed by the statement, which waits for their thread. The preloaded library follows libstdc++'s file streams, and Python's open archives are found among its objects. While one holds rows, no checkpoint is taken, and the job's log names the file. To flush a C++ stream was rejected, since it has no lock and another thread may be writing.

Buffers of other libraries, such as zlib's `gzopen` or libc++'s streams, are still not seen, nor are those of ranks that write no restart file under `--checkpoint-on`.

**Test.** `checkpoints::no_checkpoint_lacks_the_rows_of_a_cpp_stream` and `…_of_an_archive_or_an_asynchronous_unit`.

**Cost.** A program that never flushes such a file restarts from its beginning.
