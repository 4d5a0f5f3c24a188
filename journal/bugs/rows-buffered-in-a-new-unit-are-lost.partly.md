# Rows in a unit from `newunit` or a Python file were lost by a restart

**Found by** the outside test of the clients.

**Seen.** A table that stayed open had rows 4 to 6 of 6, with exit 0.

**Cause.** Only numbered units and C's streams were flushed.

**Fix.** libgfortran is asked, with `inquire`, for the unit of each file that the process can write. In Python the thread that takes the checkpoint takes the interpreter's lock, and flushes the plain files that the garbage collector lists.

**What is left.** Nothing lists C++'s file streams. To wrap their `open` would catch the calls of libraries that bring their own libstdc++, and would miss streams that are moved.

**Test.** `rows_in_a_new_unit_or_a_python_file_are_in_the_checkpoint` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** Each checkpoint of a Python program goes through all its objects. An exception that a signal's handler raises meanwhile is lost.
