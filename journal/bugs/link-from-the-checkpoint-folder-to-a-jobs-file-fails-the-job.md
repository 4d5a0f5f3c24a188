# A link from `$GRIDSPAN_CHECKPOINT` to a file of the job's failed the job

**Found by** an independent test of MPI jobs.

**Seen.** The first checkpoint failed with "it is in the job's shared folder".

**Cause.** A node never follows a path into its own mount, and the listing passed that refusal on.

**Fix.** Such a link stays a link.

**Test.** `a_link_from_a_ranks_own_folder_into_the_jobs_stays_a_link` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** None.
