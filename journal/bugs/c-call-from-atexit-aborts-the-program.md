# A call from `atexit` aborted a C program

**Found by** an independent test of the clients.

**Seen.** `gridspan_cancel` in a handler gave `SIGABRT`, and the job ran on.

**Cause.** The runtime was entered on the caller's thread, whose thread-local values `exit` had destroyed.

**Fix.** Each call on jobs runs on a thread of its own, which also spares a small stack. The last error is never destroyed.

**Test.** `a_c_program_submits_waits_fetches_and_cancels`, with `testing/system/tests/jobs/calls.c`.

**Cost.** A thread for each call. A thread that ends leaves its last error's text behind.
