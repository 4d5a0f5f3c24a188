# A message from a closing callback hung the job

**Found by** the review of the fixes to MPI's rows and values.

**Seen.** Rank 0 sent a message from the callback of an attribute of `MPI_COMM_SELF`, and rank 1 waited for it. The job never ended.

**Cause.** Gridspan's own last collective came before the MPI's `MPI_Finalize`, which runs those callbacks.

**Fix.** It now runs in the callback of an attribute that is set in `MPI_Init`, and so is deleted last.

**Test.** `the_habits_of_programs_under_the_stock_launcher_do_no_harm` in `testing/system/tests/collectives`.

**Cost.** None.
