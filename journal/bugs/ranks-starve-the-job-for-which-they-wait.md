# Ranks starved the job for which they waited

**Found by** an independent check of clients' records.

**Seen.** Ranks on all slots waited for ever for a job that they had not submitted: one that they awaited by its id, one that their own job read, or its repair.

**Cause.** Only a submission lent the ranks' nodes to a job.

**Fix.** A rank's wait tells the scheduler, which lends the nodes to that job of the same user. It also lends them to every open job that such a job reads, and lets those pass the queue.
None of that is in the log: clients ask a new scheduler again.

**Test.** `ranks_lend_their_nodes_to_the_jobs_that_they_only_wait_for_or_read`.

**Cost.** Those jobs' chunks share cores with the ranks. A rank that only polls `status` lends nothing.
