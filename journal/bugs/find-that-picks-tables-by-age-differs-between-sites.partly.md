# Dates were not compared for `find -mtime`

**Found by** an independent test of kernels.

**Seen.** A script took the last month's tables with `find -mtime -30`, and two sites took different ones, with exit 0.

**Cause.** The words that show an interest in dates had `mtime`, but an option keeps its dash, and `find`'s formats were not known.

**Fix.** `find`'s tests and formats of dates and modes count.

**What is left.** Only the order of dates is compared, so two copies in the same order can still lie on either side of a limit. `ls -l` is not taken to ask.

**Test.** `modes_and_dates_are_compared_for_a_kernel_that_asks_for_them_and_for_no_other` in `testing/system/tests/jobs/versions.rs`.

**Cost.** None measured.
