# A new scheduler never launched the ranks that the last one had placed

**Found by** an independent test of the known limits.

**Seen.** The scheduler died after it had placed an MPI job, and before the site had heard. That cost a restart, and failed a job that allowed none.

**Cause.** Only the scheduler that had placed the ranks sent the order to launch them, so that a gateway which had restarted could not launch them twice.

**Fix.** A later scheduler sends it too, marked as inherited, unless the log shows that those ranks have run. A gateway obeys that only if its process has had an earlier directive,
which lacked the job. One that has just restarted still reports the ranks as lost.

**Test.** `a_new_scheduler_launches_the_ranks_that_the_last_one_placed`.

**Cost.** After an election, running jobs' descriptions go to their sites again until those report.
