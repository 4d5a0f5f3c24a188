# A job for a lost or drained site stopped all users' MPI jobs

**Found by** an independent test of the known limits.

**Seen.** Jobs for idle sites waited for ever behind a halted MPI job of a lost site, one for a drained site, or an urgent divisible job for a drained site.

**Cause.** A halted job never stood aside, and a drained site's slots counted as ones that a job could use.

**Fix.** Any job that has been short of slots for 6 s stands aside. A drained site's slots count only as promised.

**Test.** `a_job_for_a_site_that_is_lost_or_drained_lets_others_start_and_waits_for_it` in `crates/core/scheduler`, and `placing::an_urgent_job_for_a_drained_site_holds_up_no_ranks`.

**Cost.** None.

**Also seen** by `mpi-job-for-a-drained-site-stops-all-users-mpi-jobs`, which now holds.

**Also seen** by `urgent-job-that-cannot-run-stops-all-users-mpi-jobs`, which now holds.
