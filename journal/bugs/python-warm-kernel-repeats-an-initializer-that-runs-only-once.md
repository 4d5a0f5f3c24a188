# A warm kernel repeated an initializer that runs only once

**Found by** an independent test of the Python fixes.

**Seen.** 30, 32 and 34 for three times 30. A fix for 0.6 had caused it.

**Cause.** Its flag was taken back, and its change to a library was not.

**Fix.** Nothing is taken back. A warm kernel is replaced if its initializer changes the modules again.

**Test.** `test_each_job_s_initializer_begins_with_the_values_that_were_sent` in `crates/api/python/tests/test_warm.py`.

**Cost.** Such a job gets cold kernels. Not measured.
