# The lock of an open file outlasted its close

**Found by** an independent test of MPI jobs.

**Seen.** `F_OFD_SETLK` was refused after the last holder had closed the file and said so.

**Cause.** Linux reports an open file's end only after its last `close` has returned.

**Fix.** Each close tells the sequencer that such a lock may be ending. A request that it is in the way of then waits for up to a second.

**Test.** `offsets_dates_and_locks_are_right_after_another_nodes_turn` in `testing/system/tests/folder`.

**Cost.** A refusal takes that second if the holder has closed only a duplicate.
