# `mpirun --id` attached though the input of a rank's job had changed

**Found by** an independent test of MPI jobs.

**Seen.** A rank submitted a job on another site's survey. The survey was replaced, and the same command gave the old image.

**Cause.** No rank read those files, so nothing recorded them.

**Fix.** A client in a rank tells its node of each pattern that it has a site match, with a digest of the files' paths, lengths and stamps. The job's changes keep those, and attaching matches them again. What such a job's kernels read outside their job is not compared.

**Test.** `launching::an_id_knows_the_inputs_of_the_jobs_that_its_ranks_have_submitted`.

**Cost.** To attach asks once for each pattern. A job with over 4,096 of them cannot be attached to once it is done.
