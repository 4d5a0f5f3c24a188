# A checkpoint held an empty restart file of MPI-IO

**Found by** an independent test of MPI jobs.

**Seen.** Under MPICH, a program that made its file and called `MPI_File_set_size` restarted from an empty one.

**Cause.** MPICH makes the file on one rank and closes it, which passed for finishing it.

**Fix.** A file that MPI-IO has made is finished only once it has bytes.

**Test.** The way `mpi-io` of `checkpoints::a_restart_under_mpich_leaves_what_a_crash_of_the_stock_mpi_does`.

**Cost.** None.
