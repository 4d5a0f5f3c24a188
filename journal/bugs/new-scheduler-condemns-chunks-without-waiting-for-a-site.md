# A new scheduler condemned chunks without waiting for a site

**Found by** an independent test of the known limits.

**Seen.** The only site where the kernel worked was cut off for 12 s, with the scheduler. The job failed at once, where it should have waited for 30 s.

**Cause.** Only the old scheduler knew which sites had been able to run the job.

**Fix.** For a job that it takes over, a scheduler assumes that of every allowed site which the log knows to have had nodes.

**Test.** `a_new_scheduler_waits_for_the_one_sound_site_that_has_gone_with_the_old`.

**Cost.** After an election, a bad chunk may wait 30 s for a site that has long been away.
