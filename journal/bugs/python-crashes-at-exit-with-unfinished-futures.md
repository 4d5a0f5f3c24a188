# Python crashed at exit with unfinished futures

**Found by** the outside test of the clients.

**Seen** A program that ended with unfinished futures died of SIGSEGV about once in twenty times for each.

**Cause** Each future's thread took the interpreter's lock ten times a second, to look for signals. Python ends a thread that waits for that lock during its shutdown by unwinding it, which the library's code cannot bear.

**Fix** Only the main thread, which alone gets signals, looks for them. Another thread whose call ends during the shutdown stays where it is. A call that ends in the very milliseconds before the shutdown can still be caught.

**Test** `test_jobs.py`, `test_a_program_can_end_with_unfinished_futures`.

**Cost** None.
