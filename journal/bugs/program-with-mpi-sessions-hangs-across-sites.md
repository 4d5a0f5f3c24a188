# A program with MPI sessions hung across sites

**Found by** an independent test of MPI jobs.

**Seen.** An MPICH program that began with `MPI_Session_init` never ended on three sites, and `--reproducible` was ignored.

**Cause.** Only `MPI_Init` and `MPI_Finalize` start the collectives and keep the MPI moving while it ends.

**Fix.** The first session initializes MPI, and the last finalizes it, unless the program does so itself. `MPI_Initialized` is then true earlier than the program expects, and no session can be opened once the last has ended MPI.

**Test.** `a_program_that_begins_with_a_session_gets_gridspans_collectives` in `testing/system/tests/mpi/programs.rs`.

**Cost.** None.
