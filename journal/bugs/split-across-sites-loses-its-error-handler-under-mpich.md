# A split across sites lost its error handler under MPICH

**Found by** an independent test of MPI jobs.

**Seen.** An error that the program handles ended the job.

**Cause.** Such a split is made by `MPI_Comm_create`, which in MPICH 4.0 passes no handler on.

**Fix.** The split sets it.

**Test.** `a_split_across_sites_keeps_its_error_handler` in `testing/system/tests/mpi/programs.rs`.

**Cost.** None.
