# `concat` refused batches of whole traces

**Found by** an independent test of the Python fixes.

**Seen.** Arrays of (3, 4) were refused for (3, 4, 4). A fix for 0.6 had caused it.

**Cause.** A plane had to be a multiple of an output.

**Fix.** That rule is gone.

**Test.** `test_columns_are_no_parts_of_a_wider_result` in `crates/api/python/tests/test_cells.py`.

**Cost.** None.
