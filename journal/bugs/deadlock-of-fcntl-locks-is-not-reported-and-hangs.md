# A deadlock of `fcntl` locks was not reported

**Found by** an independent test of MPI jobs.

**Seen.** Ranks whose locks waited for each other hung.

**Cause.** The sequencer did not look for rings.

**Fix.** It follows the waiting owners, and answers `EDEADLK`.

**Test.** `offsets_dates_and_locks_are_right_after_another_nodes_turn` in `testing/system/tests/folder`.

**Cost.** A mount cannot tell `F_OFD_SETLKW` apart, so a ring of those gets the error too.
