# `resume` needed a removed job, whose named result it had a copy of

**Found by** an independent check of clients' records.

**Seen.** It exited with 3 while the job's intermediate input was being made again.

**Cause.** Any job that waited named the whole results from which its files came, even if it had cut its part out long before.

**Fix.** It names them only for a file that is still a stand-in.

**Test.** `a_job_that_waits_again_needs_only_its_own_part_of_another_jobs_results`.

**Cost.** None.
