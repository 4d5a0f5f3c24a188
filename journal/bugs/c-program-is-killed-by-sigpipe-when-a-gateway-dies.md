# A C program was killed by SIGPIPE

**Found by** the outside test of the clients.

**Seen** A gateway died during `gridspan_run`, and the program with it.

**Cause** A write to a broken connection raises the signal, which C programs do not ignore.

**Fix** Each call on jobs blocks the signal in its thread, and discards it before it returns.

**Test** `a_program_may_fork_and_is_not_killed_by_a_broken_pipe` in `testing/system/tests/jobs/c_library.rs`. It raises the signal with a pipe, which needs no timing.

**Cost** None.
