# A repeating timer did not end a wait in `flock`

**Found by** an independent test of MPI jobs.

**Seen.** A rank that counted on a tick to end the wait hung.

**Cause.** The list of waits that the library ends lacked it.

**Fix.** It has it.

**Test.** `reads::a_timer_ends_a_wait_for_a_lock_and_fails_no_call_once_its_handler_is_put_back`.

**Cost.** None.
