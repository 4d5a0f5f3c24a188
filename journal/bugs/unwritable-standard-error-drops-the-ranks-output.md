# An unwritable standard error ended `mpirun`'s standard output too

**Found by** the second outside test of the clients.

**Seen.** After one warning of a rank, nothing more was written to a sound standard output.

**Cause.** One record of a failed write served for both streams.

**Fix.** Each has its own. The exit code is still 1, since some of what the ranks printed was not written.

**Test.** `output_that_cannot_be_written_costs_nothing_else` in `testing/system/tests/mpi/deliveries.rs`.

**Cost.** None.
