# A list of masked rows lost its masks

**Found by** the outside test of the clients.

**Seen.** The masked cells were summed.

**Cause.** Only the outermost value was asked for a mask.

**Fix.** Lists and tuples are searched too, in outputs and in broadcast values.

**Test.** `test_cells_that_would_be_saved_as_others_fail_the_job` in `crates/api/python/tests/test_results.py`.

**Cost.** None.
