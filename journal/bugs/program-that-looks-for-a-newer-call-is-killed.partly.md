# A program that looks for a newer call is killed

**Found by** the outside test of MPI.

**Seen.** A program that uses `MPI_Request_get_status_all` if it exists failed under Open MPI, which lacks it.

**Cause.** Gridspan's library defined it, and its `_any` and `_some`, for every MPI.

**Fix.** The library for Open MPI 4 and 5 no longer does. One library serves all versions of MPICH, of which only the newer have these calls, so under the older the bug remains.

**Test.** `the_habits_of_programs_under_the_stock_launcher_do_no_harm`.

**Cost.** None.
