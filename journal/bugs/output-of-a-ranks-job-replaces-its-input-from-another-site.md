# The output of a rank's job replaced its input from another site

**Found by** an independent test of MPI jobs.

**Seen.** A rank at one site named its input as `SITE:PATH` of another, and the same file as its output. The survey was replaced.

**Cause.** The output was taken for a file of the rank's own site.

**Fix.** It also counts as a file of the site that the job's folder comes from.

**Test.** `a_ranks_job_spares_its_input_at_whichever_site_the_rank_runs`.

**Cost.** None.
