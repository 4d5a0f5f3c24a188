# Non-blocking standard input is taken for empty

**Found by** the outside test of MPI.

**Seen.** `mpirun`'s input was a pipe in non-blocking mode, whose bytes came late. Rank 0 got none, and the exit was 0.

**Cause.** Any error of the first read counted as the end, `EAGAIN` too.

**Fix.** Such a read is tried again every 10 ms.

**Test.** `non_blocking_input_that_has_nothing_yet_has_not_ended`.

**Cost.** None.
