# A script with `timeout` was never reused

**Found by** the review of the tracing of reads.

**Seen** A script ran `timeout`, `sort` and background commands. It was run again without tracing, so its work was never reused.

**Cause** One process's timer and another's handler together were taken to explain any interrupted call.

**Fix** A timer counts only with a handler of its own process (`sandbox/timers.rs`).

**Test** `executor/tests/kernels.rs`, `the_timer_of_one_process_does_not_disturb_the_tracing_of_others`.

**Cost** The node reads a process's status for each timer and each such handler.
