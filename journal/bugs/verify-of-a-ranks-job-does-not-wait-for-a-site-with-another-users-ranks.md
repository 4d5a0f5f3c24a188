# `--verify` on a rank's job did not wait for a site that had other ranks

**Found by** an independent check of clients' records.

**Seen.** Two hosts of the broken site agreed. Exit 0.

**Cause.** Ranks that wait for a job never end first, so such a job awaited no site that had any ranks.

**Fix.** It passes over only a site whose ranks wait for a job that could in turn wait for its own: one that is verified, or that may not use their site. Two such jobs would deadlock, so there no second site can run the chunk.

**Test.** `a_job_of_ranks_awaits_a_site_that_other_ranks_have`, and the test after it for the deadlock.

**Cost.** Such a job waits for the other ranks, as any verified job does.
