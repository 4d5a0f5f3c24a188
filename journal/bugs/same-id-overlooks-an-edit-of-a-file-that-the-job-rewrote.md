# An id overlooked an edit of a file that its job had rewritten

**Found by** an independent test of the known limits of MPI jobs.

**Seen.** The same `mpirun --id` attached, after the user had put another model in the place of one that the job had read and updated.

**Cause.** The job's own outputs were left out of the comparison.

**Fix.** [Each path that the job changed must be as it found it, or as it left it.](an-id-overlooks-rewritten-files.md)

**Test.** `an_id_does_not_attach_once_a_file_that_its_job_wrote_has_changed_again` in `mpi/files.rs`.

**Cost.** A script of two jobs cannot simply be run again if the second wrote the first's files.
