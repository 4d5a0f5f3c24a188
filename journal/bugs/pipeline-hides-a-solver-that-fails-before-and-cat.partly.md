# A pipeline hid a solver that failed before `&& cat`

**Found by** an independent test of the latest fixes.

**Seen.** `{ solver >image && cat image; } | sort` counted without its image.

**Cause.** A program before `&&` was taken for a test, if its output went elsewhere.

**Fix.** It is none if the next command uses one of its files, and the script has no loop.

**What is left.** In a loop, the same words are how a script passes over a turn. `cat <(solver)` and `find -exec solver {} \;` hide a failure too.

**Test.** `a_failure_before_the_end_of_a_pipeline_fails_the_attempt` in `jobs/pipelines.rs`.

**Cost.** Such a program needs `|| true` if it may fail.
