# A job failed while its one sound site ran ranks

**Found by** an independent test of the known limits.

**Seen.** The kernel worked only at a site whose nodes an MPI job held. The job failed after a second, and that site was never tried.

**Cause.** A site reports no slots while ranks have its nodes, so it counted as one that had never been able to run the job.

**Fix.** Such a site is awaited for as long as its ranks run, and `status` says so. It is not if the chunk has failed where other chunks succeed, or if ranks have submitted the job.

At first the waiting job kept its place in its user's queue, so two broken jobs held up a sound one, as an independent test of this fix showed. It now gives up its place and its room.

**Tests.** `a_job_waits_for_its_one_sound_site_while_ranks_have_the_nodes_there` and `broken_jobs_that_wait_for_a_site_with_ranks_hold_up_no_sound_one`.

**Cost.** A kernel that works nowhere fails only once those ranks have ended. `status` shows its errors meanwhile.
