# A session made MPI seem initialized, and then ended it

**Found by** an independent test of MPI jobs.

**Seen.** A program skipped `MPI_Init` because `MPI_Initialized` said so, and failed once a library's session had ended.

**Cause.** Gridspan initializes MPI for a session, and did not hide that.

**Fix.** `MPI_Initialized` says no until the program has called `MPI_Init`.

**Test.** `a_program_that_begins_with_a_session_gets_gridspans_collectives`.

**Cost.** None.
