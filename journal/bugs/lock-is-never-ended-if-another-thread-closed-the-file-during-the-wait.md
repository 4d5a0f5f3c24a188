# A lock was never ended if another thread closed the file during the wait

**Found by** an independent test of MPI jobs.

**Seen.** The next rank waited for ever.

**Cause.** The node noted the owner before the wait, and forgot it at that close.

**Fix.** It notes the owner again when the wait is over.

**Test.** `offsets_dates_and_locks_are_right_after_another_nodes_turn` in `testing/system/tests/folder`.

**Cost.** None.
