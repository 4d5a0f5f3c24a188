# A read-only MPI-IO handle read stale bytes

**Found by** the outside test of the shared folder.

**Seen.** A reader with `MPI_MODE_RDONLY` saw `11111` for `12345`, after the writer's sync and a barrier.

**Cause.** Only files that MPI-IO opened for writing were read past Linux's cache.

**Fix.** All are, unless the job is on one node, or no rank can change the file, as in an export.

**Test.** `watching` in `habits/mpi_io.c`, run by `programs_leave_the_same_files_as_on_one_machine` in `testing/system/tests/folder`.

**Cost.** Each MPI-IO read of a file in the job's own folder asks the site's gateway first, and Linux keeps none of its pages. Many small reads are slower.
