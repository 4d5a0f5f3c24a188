# A collective in a closing callback hangs

**Found by** the outside test of MPI.

**Seen.** A collective call in the delete callback of an attribute of `MPI_COMM_WORLD` hung `MPI_Finalize`.

**Cause.** Gridspan's own attribute had been deleted by then, so the world's calls were numbered from 0 again, and their frames were dropped as old.

**Fix.** The process keeps the world's state, apart from the attribute.

**Test.** `the_habits_of_programs_under_the_stock_launcher_do_no_harm`.

**Cost.** None.
