# `cancel()` in a signal's handler could deadlock

**Found by** the review of the Python fixes.

**Seen.** A handler of Ctrl-C cancelled the future. A second Ctrl-C, while the gateway was slow, hung the program.

**Cause.** The handler ran within the first call, in the same thread, and waited for the lock that this call held.

**Fix.** A `cancel()` within another of the same thread returns `False` at once, and the first carries on.

**Test.** `test_a_signal_s_handler_can_cancel_a_future_that_is_being_cancelled` in `crates/api/python/tests/test_jobs.py`.

**Cost.** None.
