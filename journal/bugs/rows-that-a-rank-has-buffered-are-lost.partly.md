# Rows in a Fortran unit were lost by a restart

**Found by** the outside test of the clients.

**Seen.** A table that stayed open had rows 4 to 6 of 6, with exit 0.

**Cause.** The rows were in libgfortran's buffer at the checkpoint. Its call that flushes all units waits for the one that is being closed.

**Fix.** Another thread flushes the units 0 to 999 one by one. Where it waits for a lock it is left behind, and a new one goes on.

**What is left.** Units from `newunit` share their numbers with the library's internal units, which it cannot flush safely. Nothing lists C++'s file streams, and Python's files cannot be touched from inside a `close`. A static or another compiler's library is not reached, nor are other ranks' files under `--checkpoint-on`.

**Test.** `rows_in_a_fortran_unit_are_in_the_checkpoint` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** Two short-lived threads at each checkpoint of a program that has loaded libgfortran.
