# Callbacks that cancelled other futures deadlocked

**Found by** the outside test of the clients.

**Seen.** Two futures that ended together hung, and so did any later `cancel()`.

**Cause.** Callbacks ran under their future's lock, which `cancel` takes.

**Fix.** The lock covers only the decision between cancelled and ended. Callbacks run after it.

**Test.** `test_callbacks_that_run_together_can_cancel_each_other_s_futures` in `crates/api/python/tests/test_jobs.py`.

**Cost.** None.
