# The C library gave code 2 for an intermediate job that succeeded

**Found by** an independent test of the clients.

**Seen.** `gridspan_run` and `gridspan_wait` returned 2, where `gridspan wait` exits with 0.

**Cause.** They asked for a saved result.

**Fix.** A job that has kept its outputs gives the command's code, and a length of 0.

**Test.** `a_c_program_submits_waits_fetches_and_cancels`, with `testing/system/tests/jobs/calls.c`.

**Cost.** None.
