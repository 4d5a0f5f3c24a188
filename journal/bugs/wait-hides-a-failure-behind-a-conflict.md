# `wait` hid an MPI job's failure behind a conflict

**Found by** the second outside test of the operator's tools.

**Seen.** The job had failed, and one of its files was in conflict. `wait` exited with 5 and never said that the job had failed.

**Cause.** The delivery's error was returned in place of the job's status.

**Fix.** `wait` reports both, and the job's failure gives the exit code. The error of a wait in Python or C does the same.

**Test.** `wait_reports_a_failure_beside_a_conflict` in `testing/system/tests/mpi/deliveries.rs`.

**Cost.** None.
