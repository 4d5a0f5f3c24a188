# An `flock` that must not wait waited, and then succeeded

**Found by** an independent test of MPI jobs.

**Seen.** Work that only the first taker should do was done by every rank.

**Cause.** Every `flock` waited a second, in case its holder had just closed the file.

**Fix.** It waits only if the holder has closed a descriptor of that open file. One on a folder still waits, since Linux reports no close of those.

**Test.** `offsets_dates_and_locks_are_right_after_another_nodes_turn` in `testing/system/tests/folder`.

**Cost.** None.
