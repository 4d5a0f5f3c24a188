# `concat` scrambled columns into a wide shape

**Found by** an independent test of the clients.

**Seen.** Four arrays of (3, 2) passed for (3, 8).

**Cause.** Rows at least as long as an output were not looked at.

**Fix.** An output with the result's first axis and other later ones is refused. Asking that long rows be multiples of an output was tried, and refused sound batches of whole rows.

**Test.** `test_columns_are_no_parts_of_a_wider_result` in `crates/api/python/tests/test_cells.py`.

**Cost.** An output that is meant so must be ravelled.
