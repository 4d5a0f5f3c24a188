# A cache kept the table of an attempt that `--verify` had rejected

**Found by** an independent test of the fixes to what kernels read.

**Seen** The next job used that table for every chunk, with exit 0.

**Cause** A node keeps a cache once it has accepted the output, and never hears of a disagreement.

**Fix** A job with `--verify` shares only the compilers' caches with other jobs.

**Test** `a_cache_keeps_nothing_of_an_attempt_that_verify_has_rejected`.

**Cost** Such a job, and the next, make their tables again.
