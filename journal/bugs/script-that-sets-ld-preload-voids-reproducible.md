# A script that set `LD_PRELOAD` voided `--reproducible`

**Found by** an independent test of MPI jobs.

**Seen.** At one site, ranks whose script replaced the variable got the vendor's sums, with exit 0.

**Cause.** Nothing checked that a rank which joins MPI has Gridspan's library.

**Fix.** Such a rank fails the job, which says how to add to the variable. The library cannot be put back into a process that has started.

**Test.** `a_rank_that_has_lost_gridspans_library_fails_the_job` in `testing/system/tests/mpi/errors.rs`.

**Cost.** Such scripts must be changed, also for jobs that needed nothing of the library.
