# Numba's cache kept a constant of the last job's files

**Found by** an independent test of kernels.

**Seen.** A function with `cache=True` used a constant of a broadcast file. The next job brought another, and the nodes that had the entry gave the old value.

**Cause.** The compilers' caches were kept when a job brought other files, as they know their sources. Numba checks only the function's own file.

**Fix.** Its folder is emptied too, also under a warm kernel, which stays.

**Test.** `a_cache_keeps_only_what_attempts_that_counted_have_made_from_the_same_files` in `testing/system/tests/jobs/leftovers.rs`.

**Cost.** A new kernel compiles again after each change of the job's files. Not measured.
