# A host's check waits behind a chunk that hangs

**Found by** `a_program_that_is_replaced_in_mid_job_fails_it_until_it_is_put_back`, which failed once. [The cross-check's rewrite](a-site-that-passed-one-check-may-then-write-nothing.md) had caused it.

**Seen.** While one chunk of eight ran on, `status` stayed at six computed. On a busy machine 11 of about 430 such jobs did so for over a minute.

**Cause.** An output was doubted for being quick, and its host's only slot had a second attempt at the long chunk. So the check never began. After 30 s the output was dropped, and its
chunk moved to a site whose slots were taken in the same way.

**Fix.** A check that is overdue takes the slot of a second attempt. Of 1,088 such jobs none then took over 3 s.

**Left.** A check still waits, for 30 s and more, behind a chunk's only attempt at its site. The simulator shows that if the chunk that hangs begins on a doubted host with one slot.

**Test.** `a_check_does_not_wait_behind_a_second_attempt_at_a_chunk_that_hangs`.

**Cost.** That second attempt begins again.
