# A repeating timer no longer interrupted a read

**Found by** an independent test of the stated limits.

**Seen.** A compiled rank that bounded a `read` with a repeating timer waited for ever.

**Cause.** The library gives such a handler `SA_RESTART`, so that ticks do not fail traced calls. That restarted all other calls too. Without the flag every tick could cost the job a restart.

**Fix.** A handler of the library stands before the program's. If Linux is about to restart a wait that no node traces, it makes that call fail with `EINTR`. `sigaction` and `signal` give the program its own handler.

**What is left.** This is built only for x86-64. Waits in calls that a node may trace, such as `connect` and the `open` of a named pipe, are still restarted.

**Test.** `no_result_comes_from_a_call_that_the_tracing_has_made_fail`.

**Cost.** None that was measured.
