# A pipeline hid a loop that `set -e` had stopped

**Found by** an independent test of what kernels read.

**Seen.** Part of a chunk counted after `for ...; do solver >part; cat part; done | stack`, `row=$(solver)` in such a loop, `solver <missing |`, `timeout -s KILL`, `find -exec` and `| head -n -1`.

**Cause.** A subshell's status counted only if the failed child had written to its pipe, and any `-1` or `-m` was taken for a reader that wants one line.

**Fix.** It also counts if it is the status of a child that wrote elsewhere and that no `||` or `&&` follows, or if the subshell has complained of a missing file. Readers' options are read exactly, and `timeout` fails as it sends `SIGKILL`.

**Test.** `a_failure_before_the_end_of_a_pipeline_fails_the_attempt` in `jobs/pipelines.rs`.

**Cost.** None.
