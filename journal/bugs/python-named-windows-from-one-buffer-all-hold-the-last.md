# Named windows from one buffer all held the last one's cells

**Found by** the outside test of the clients.

**Seen** With `results=` and `windows=True`, a generator that reused its array gave the last row everywhere.

**Cause** All windows were listed, for their check, before any was written.

**Fix** Each is checked as it is written.

**Test** `test_results.py`, `test_named_windows_may_come_in_one_buffer`.

**Cost** None.
