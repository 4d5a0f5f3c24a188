# A filter of a kernel's or a rank's output was killed before it had finished

**Found by** the outside test of the clients.

**Seen** `seq 100000 > >(sort -n)` as a kernel gave no rows, and as a rank a file that was cut short, both with exit 0.

**Cause** No shell waits for such a filter, and the sandbox killed all that was left as soon as the first process had exited.

**Fix** After an exit with 0, well-known filters in the program's group may finish, if their standard input is another pipe than the program's, and nothing but such filters still holds it open. The rest of the group is killed at once.
The first fix spared any process with such a pipe. Its review showed that watchdogs and monitors inherit one too, and then spoil a result or hold a job for ever. So a filter of the user's own is still killed, and so is one in another process group, as under `timeout`.

**Test** `executor/tests/kernels.rs`, `a_filter_of_a_kernels_output_finishes`, `a_filter_that_a_leftover_feeds_is_not_waited_for` and `a_watchdog_that_has_inherited_a_pipe_is_no_filter`.

**Cost** A leftover shell that is busy delays a chunk's end by up to two seconds, and an idle filter by ten. A filter's own failure is unseen, as it is under any shell.
