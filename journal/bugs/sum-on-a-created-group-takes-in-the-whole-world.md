# A sum on a created group took in the whole world

**Found by** the review of the fixes to MPI's rows and values.

**Seen.** Under Open MPI, two halves of four ranks each called `MPI_Comm_create_group` and added ones. The sum was 4, with exit 0.

**Cause.** Open MPI 4 copies the parent's attributes in that call, so the new communicator got Gridspan's description of its parent.

**Fix.** The attribute is not copied within any constructor but a duplicate's.

**Test.** `the_habits_of_programs_under_the_stock_launcher_do_no_harm` in `testing/system/tests/collectives`.

**Cost.** None.
