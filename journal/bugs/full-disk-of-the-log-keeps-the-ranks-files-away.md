# A log that could not be written kept the ranks' files away

**Found by** the second outside test of the clients.

**Seen.** `mpirun >log` on a full disk exited with 1 and spoke only of the log. The folder still had the last run's files.

**Cause.** The command returned at the error, before the delivery.

**Fix.** It delivers first, and then reports the log, the delivery and the job's own end.

**Test.** `output_that_cannot_be_written_costs_nothing_else` in `testing/system/tests/mpi/deliveries.rs`.

**Cost.** None.
