# An unsaved step hung where a saved one moved to other sites

**Found by** an independent test of the clients.

**Seen.** Kernels hung at the site that had all of a lease's slots. The step never ended, although it took seconds as a job.

**Cause.** A step became a job when a site was late, and a site was late only once another had finished.

**Fix.** The first site is late after eight times as long as the lease's longest step so far, and no sooner than after 30 s.
At first a long step then failed if the replicas had no room for it as a job. It now runs again as a step, with no limit. That case has no test yet.

**Test.** `test_an_unsaved_step_that_hangs_at_the_leases_only_site_ends_at_the_others`.

**Cost.** A lease's first step of over 30 s is begun again as a job, and so is one that takes over eight times as long as any before it. Neither fails for that.
