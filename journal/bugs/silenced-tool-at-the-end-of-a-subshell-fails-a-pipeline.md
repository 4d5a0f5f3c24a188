# A silenced tool at the end of a subshell failed a pipeline

**Found by** an independent test of the latest fixes.

**Seen.** `(...; rmdir x >/dev/null 2>&1) | filter` failed its job.

**Cause.** Its standard error was looked at as it exited, when it had closed that.

**Fix.** That is noted as it starts.

**Test.** `a_status_that_is_an_answer_or_that_the_script_has_seen_is_no_failure` in `jobs/pipelines.rs`.

**Cost.** One more link is read for each program.
