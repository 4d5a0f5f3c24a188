# A barrier saved a restart file that was open and half written

**Found by** the outside test of the clients.

**Seen.** A history had half a record after a restart, with exit 0.

**Cause.** Rank 0's own next write was taken for another rank's late part.

**Fix.** A file is no longer awaited once the rank opens it again, and is never saved while it is open.

**Test.** `no_barrier_saves_an_open_file_and_no_test_of_one_ends_the_checkpoints` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** None.
