# A solver's failure was missed if a command had the option `-q`

**Found by** an independent test of the latest fixes.

**Seen.** Half of each chunk counted.

**Cause.** `-q`, `test`, `case` and `true` were taken for a test wherever they stood.

**Fix.** They count only as commands, and `-q` only after `grep` or its like.

**Test.** `a_solver_that_fails_in_a_script_that_cannot_notice_fails_the_attempt` in `jobs/pipelines.rs`, and the sound scripts beside it.

**Cost.** None.
