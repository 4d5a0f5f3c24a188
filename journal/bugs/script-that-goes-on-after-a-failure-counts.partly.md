# A script went on after its solver had failed, and part of a chunk counted

**Found by** an independent test of the stated limits.

**Seen.** `solver; rm -f scratch` exited with 0 and half of its chunk.

**Cause.** A shell makes the same calls for that as for `solver || true; rm -f scratch`, so it was believed.

**Fix.** The script's words tell them apart. The attempt fails if a program that is not the system's fails, its shell then exits with 0, and the script cannot have acted on the status:
it names the program, and has no test, `||` or `true` from that program's first mention on, and no `$?`, function, trap, loop with a condition or sourced file anywhere (`sandbox/unheeded.rs`).
A first version also judged scripts that do not name the program, and failed sound ones whose lines lay elsewhere, as in an exported function.

**What is left.** A script that has one of those, and still ignores the failure. `solver; [ -s image ] || fallback` is sound and `solver; [ -s log ] && cat image` is not, and only their author knows which file shows success.

**Test.** `a_solver_that_fails_in_a_script_that_cannot_notice_fails_the_attempt` in `jobs/pipelines.rs`, with sound scripts in the test beside it.

**Cost.** A program that rightly exits with another status than 0 in such a script needs `|| true`. The message says so.
