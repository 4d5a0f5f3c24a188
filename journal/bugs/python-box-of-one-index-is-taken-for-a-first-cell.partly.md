# The box `numpy.s_[1]` was taken for a first cell

**Found by** an independent test of the clients.

**Seen.** A row was written from cell 1.

**Cause.** `numpy.s_[1]` is the number 1.

**Fix.** A window of a row's shape that would straddle two rows is refused, if its first cell could be a row's number.

**What is left.** A row's number that is a multiple of its length is also the first cell of another whole row, and the two are the same value.

**Test.** `test_boxes_and_windows_mix_and_an_index_is_not_taken_for_a_first_cell` in `crates/api/python/tests/test_cells.py`.

**Cost.** A window that is meant so must be cut in two.
