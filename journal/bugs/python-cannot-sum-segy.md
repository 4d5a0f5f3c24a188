# Python could not sum SEG-Y

**Found by** an independent test of the product by a new user.

**Seen.** Every form of `reduce="sum:segy"` was refused.

**Cause.** The dtype was appended to every reducer but `concat`.

**Fix.** Reducers of traces pass as they are, and the dtype shows the result's bytes.

**Test.** `test_traces_are_summed` in `crates/api/python/tests/test_cells.py`.

**Cost.** None.
