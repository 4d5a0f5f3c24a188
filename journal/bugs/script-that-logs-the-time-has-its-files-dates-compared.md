# A script that logged the time had its files' dates compared

**Found by** an independent test of the fixes to what kernels read.

**Seen** A sound job failed where equal copies had other dates. Another failed for using too many paths, since it looked at 4,000 files.

**Cause** `%T` passed for a question about dates, and each file made 16 entries.

**Fix** It does not. Only the first 16 files are paired, and a pair counts only if the kernel has opened one of the two.

**Test** `modes_and_dates_are_compared_for_a_kernel_that_asks_for_them_and_for_no_other`.

**Cost** A kernel that compares two dates, and then reads both files or neither, is not noticed.

**Also seen** by `script-that-mentions-a-date-fails-on-4000-files`, which now holds. A script that mentions getmtime and looks at 4,000 files fails for using over 50,000 paths.
