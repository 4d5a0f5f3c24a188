# A timer whose handler was saved and put back failed the job

**Found by** an independent test of an earlier fix, which had brought it.

**Seen.** The ticks then interrupted traced calls.

**Cause.** The program is shown its own action, without `SA_RESTART`, and installed that.

**Fix.** While the timer repeats, a new action gets the flag too. To add it in a second call failed: that call is traced, and a tick interrupted it.

**Test.** `reads::a_timer_ends_a_wait_for_a_lock_and_fails_no_call_once_its_handler_is_put_back`.

**Cost.** None.
