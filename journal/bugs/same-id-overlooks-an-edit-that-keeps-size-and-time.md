# An id overlooked an edit that kept a file's size and date

**Found by** an independent test of the known limits of MPI jobs.

**Seen.** The same `mpirun --id` attached, and gave the old answer with exit 0, after `cp -p` had put another model of the same size and date in the place of the first.

**Cause.** The files of the job's folder were known by size and date alone.

**Fix.** A file that ranks have read must also have its stamp, which any write moves. One that they only looked at is still known by its size, date and mode.

**Test.** `an_id_does_not_attach_once_anything_that_its_ranks_looked_at_has_changed` in `mpi/files.rs`, with `cp -p v2 v1`.

**Cost.** A file whose stamp has moved with no change to its bytes makes it another job.
