# A filter of a kernel's or a rank's output was killed before it had finished

**Found by** the outside test of the clients.

**Seen** `seq 100000 > >(sort -n)` as a kernel gave no rows, and as a rank a file that was cut short, both with exit 0.

**Cause** No shell waits for such a filter, and the sandbox killed all that was left as soon as the first process had exited.
Two fixes guessed which leftovers were filters. Each left some that were killed: the user's own, one under `timeout`, one that had closed its input.

**Fix** A program has not ended while any process can still write one of its outputs. [The decision](../when-an-output-is-complete.md) has the options.

**Test** `an_output_is_complete_only_when_no_process_can_still_write_it` and `a_kernel_fails_if_it_leaves_an_idle_process_that_can_write_its_output` in
`executor/tests/kernels.rs`, and `a_rank_has_not_ended_while_its_filter_can_still_write` in `mpi/neighbours.rs`.

**Cost** A script that leaves a watchdog or a server with its output open now fails after ten seconds, and is told what to change.
