# A warm kernel kept a view of what its initializer had made

**Found by** an independent test of the Python fixes.

**Seen.** 10, 0, 0 and 0 for four times 10. A fix for 0.6 had caused it.

**Cause.** The initializer's buffer was taken back, and the function's view of it was not.

**Fix.** Nothing is taken back. A warm kernel is replaced if its initializer changes the modules again.

**Test.** `test_each_job_s_initializer_begins_with_the_values_that_were_sent` in `crates/api/python/tests/test_warm.py`.

**Cost.** Such a job gets cold kernels. Not measured.
