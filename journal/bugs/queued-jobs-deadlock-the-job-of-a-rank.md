# A rank's job queued behind jobs that waited for the ranks

**Found by** the outside test of the MPI jobs' folder.

**Seen** Ranks held every slot, and two of their user's jobs waited for them. The job that a rank then submitted was never admitted.

**Cause** All of a user's jobs shared one queue.

**Fix** The jobs of each running MPI job have a queue of their own.

**Test** `a_ranks_job_does_not_queue_behind_jobs_that_wait_for_the_ranks` in `testing/system/tests/mpi/slots.rs`.

**Cost** The bounds on a user's running jobs hold for each queue.
