# Records were spread over all fields

**Found by** an independent test of the clients.

**Seen.** (1, 250) became (1, 1) and (250, 250).

**Cause.** Every dtype but floats was treated as an integer's.

**Fix.** `_cells.converted` converts field by field, and refuses strings, dates and booleans that would not come back the same.

**Test.** `test_records_and_other_cells_are_kept` in `crates/api/python/tests/test_cells.py`.

**Cost.** None.
