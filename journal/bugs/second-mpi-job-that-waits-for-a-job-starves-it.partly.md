# A second MPI job that waited for a job starved it

**Found by** an independent check of clients' records.

**Seen.** Two MPI jobs waited for one job, which needed the second one's site. None ended.

**Cause.** A job had one lender.

**Fix.** It has all of them, and each site is told of one that has ranks there.

**What is left.** Of two lenders at one site only the first lends.

**Test.** `each_mpi_job_that_waits_for_a_job_lends_it_its_nodes`.

**Cost.** None.
