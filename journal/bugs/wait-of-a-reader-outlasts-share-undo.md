# A reader's `wait` outlasted `share --undo`

**Found by** an independent test of the guards.

**Seen.** It went on showing the job's progress, and what the failed kernel printed later.

**Cause.** The right to read was checked only as the wait began.

**Fix.** It is checked before each answer. A colleague's wait also follows a job that starts again, as the owner's does.

**Test.** `taking_a_share_back_ends_a_wait_and_outlasts_a_late_copy`.

**Cost.** None to speak of.
