# A box before a plain window failed the job

**Found by** an independent test of the clients.

**Seen.** Sound windows were called malformed.

**Cause.** Boxes were written last.

**Fix.** A window that follows a box is sorted with the boxes' rows.

**Test.** `test_boxes_and_windows_mix_and_an_index_is_not_taken_for_a_first_cell` in `crates/api/python/tests/test_cells.py`.

**Cost.** None.
