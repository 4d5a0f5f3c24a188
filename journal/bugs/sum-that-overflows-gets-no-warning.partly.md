# A sum that overflowed got no warning

**Found by** an independent test of the stated limits.

**Seen.** Two chunks of 3e38 gave an infinity, with no word.

**Cause.** Only chunks' outputs were searched.

**Fix.** The client searches the sums of floats in a whole result that it has fetched, unless a chunk has been named already (`overflow.rs`). The command, Python and C all do. To search at each combining would have needed it in memory, in files and in tiles.

**What is left.** A sum of traces is not searched, nor a range, a preview, or a result that only another job reads.

**Test.** `a_sum_of_finite_cells_that_overflows_gets_a_warning` in `jobs/results.rs`, and `test_a_sum_that_overflows_is_a_warning` in `crates/api/python/tests/test_jobs.py`.

**Cost.** The client reads such a result once more. Not measured.
