# A rank at another site took a model past its export's rules

**Found by** the outside test of the shared folder.

**Seen.** An export allowed the sites a and b. A rank at b broadcast a model from it, and kernels read it at c.

**Cause.** The client asked only the rank's own site about the path. That site does not export it, so the file was uploaded without rules.

**Fix.** Ranks are told which site their folder comes from, in `GRIDSPAN_FOLDER_SITE`. For a file that the job has not changed, the client asks
that site, and names the exported file if its rules limit where it may go.

**Test.** `a_job_that_a_rank_submits_has_the_files_that_the_rank_sees_and_obeys_their_export` in `testing/system/tests/mpi/launching.rs`.

**Cost.** Such a submission takes a round trip to that site for each file, and needs it to be in reach.
