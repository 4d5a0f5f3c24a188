# A script that handled a failure in a pipeline failed its job

**Found by** an independent test of what kernels read.

**Seen.** So did a loop with a fallback that ends with a false test, one that filters by `awk ... &&`, and a script with `pipefail` that had changed its folder.

**Cause.** Any failed child was blamed for any status of its subshell, and a script was sought only in its present folder.

**Fix.** A child is not blamed if `||` follows it, or `&&` for one of the system's tools. A script is also sought in the folder where its shell began.

**Test.** `a_status_that_is_an_answer_or_that_the_script_has_seen_is_no_failure` in `jobs/pipelines.rs`.

**Cost.** None.
