# Futures with one `output=` returned each other's results

**Found by** an independent test of the clients.

**Seen.** Four futures gave 0, 1, 2 and 0.

**Cause.** The output's path was opened again after the rename.

**Fix.** `ResultFiles::keep_and_open` opens the drafts through their descriptors.

**Test.** `test_a_future_reads_its_own_result_whatever_takes_its_output_s_name` in `crates/api/python/tests/test_cells.py`.

**Cost.** None.
