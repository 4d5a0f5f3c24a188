# A drain and a rank's job waited for each other

**Found by** the outside test of the operator's tools.

**Seen** `drain` waited for a rank, and the rank for a job that could run only at the drained site.

**Cause** A drained site got no chunks of any job.

**Fix** It still gets those of the jobs that its own running ranks have submitted.

**Test** `a_drained_site_computes_the_job_for_which_its_ranks_wait` in `testing/system/tests/mpi/slots.rs`.

**Cost** Such a job also uses the other nodes of the drained site, until the ranks end.
