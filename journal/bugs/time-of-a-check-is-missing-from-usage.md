# The time of a check was missing from `usage`

**Found by** an independent test of the guards.

**Seen.** Ten core-seconds in `--check` counted as 0.04.

**Cause.** It ran without the stopwatch.

**Fix.** It runs with the attempt's.

**Test.** `usage_has_the_checks_and_all_that_each_gateway_heard_alone_or_says_that_it_may_not`, in `testing/system/tests/operator/usage.rs`.

**Cost.** `chunks` shows a kernel's time with its check's.
