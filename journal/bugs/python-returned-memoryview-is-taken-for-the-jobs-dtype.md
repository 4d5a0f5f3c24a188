# A returned `memoryview` was taken for the job's cells

**Found by** an independent test of the product by a new user.

**Seen.** 1e-323 for 2.

**Cause.** Every `memoryview` was bytes.

**Fix.** One with another format is converted as an array is.

**Test.** `test_a_memoryview_has_its_own_type_of_cells` in `crates/api/python/tests/test_cells.py`.

**Cost.** None.
