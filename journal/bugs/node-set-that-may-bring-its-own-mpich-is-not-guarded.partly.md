# A node set that might bring its own MPICH was not guarded

**Found by** an independent test of MPI jobs.

**Seen.** A `--nodes` job whose software had a library named like an MPI ran without the library that keeps MPICH 4.0 from hanging in `MPI_Finalize`.

**Cause.** The node judged by the names in the software.

**Fix.** It asks the program's loader, and preloads the library with the very MPICH that the program is linked to.

**What is left.** An image has another C library, and runs without Gridspan's. So does a script in software that may hold an MPI.

**Test.** `a_program_that_loads_the_mpich_of_its_own_software_gets_gridspans_library`.

**Cost.** The loader runs once more for each such chunk.
