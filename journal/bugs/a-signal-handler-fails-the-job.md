# A signal handler fails the job

**Found by** the outside test of MPI.

**Seen.** A program with a timer whose handler lacks `SA_RESTART` failed with "Interrupted system call", or hung.

**Cause.** A rank's connection to its node was not tried again after a signal.

**Fix.** It is.

**Test.** `a_signal_does_not_fail_a_rank_that_waits_for_its_node`, and `the_habits_of_programs_under_the_stock_launcher_do_no_harm`.

**Cost.** None.
