# Rows are shuffled for a slow reader

**Found by** the outside test of MPI.

**Seen.** One rank printed four million rows in order into a slow pipe. After its node died, about half were out of place, with exit 0.

**Cause.** `mpirun` took rows from both incarnations in turn.

**Fix.** That of [rows out of order after a restart](rows-come-out-of-order-after-a-restart.md).

**Test.** `rows_from_before_a_restart_come_first_for_a_slow_reader_and_for_one_that_comes_later`.

**Cost.** See there.
