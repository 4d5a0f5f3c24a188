# A big-endian sum was read swapped by the next job

**Found by** an independent test of the clients.

**Seen.** Rubbish for [2, 2].

**Cause.** Reduced cells are saved little-endian, whatever the dtype.

**Fix.** Such a job is refused an `output=`, and its future is refused as another job's input. So are an `id=`, and `job:ID` in the same program, and named results count too. Its own array is right, and stays.

**What is left.** Another program that is given the id which Gridspan chose gets little-endian cells, as from any sum.

**Test.** `test_a_big_endian_sum_is_not_passed_on_as_little_endian_bytes` in `crates/api/python/tests/test_cells.py`.

**Cost.** None.
