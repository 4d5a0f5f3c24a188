# `fetch_range` gave swapped or reinterpreted cells

**Found by** an independent test of the clients.

**Seen.** 4.6e-41 for 1.

**Cause.** It knew nothing of the job's cells.

**Fix.** It gets their type, and goes through the function that whole results do.

**Test.** `test_a_range_has_the_cells_of_the_whole_result` in `crates/api/python/tests/test_cells.py`.

**Cost.** None.
