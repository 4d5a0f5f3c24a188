# Ranks that disagreed hung if one was far ahead

**Found by** an independent test of MPI jobs.

**Seen.** One rank made 100 broadcasts that the other left out, and nobody stopped the job.

**Cause.** The call on which they first differed was no longer among the last 64.

**Fix.** Equal calls in a row take one of the 64 places. A rank that is ahead by over 64 calls of changing kinds or sizes is still missed.

**Test.** `ranks_that_disagree_within_one_site_stop_the_job_and_are_named`.

**Cost.** None.
