# A program in the cache's `cuda` folder outlasted its source

**Found by** an independent test of the fixes to what kernels read.

**Seen** A job ran what the last job had built in `$GRIDSPAN_CACHE/cuda`.

**Cause** The compilers' caches, which outlast a job's files, had ordinary names.

**Fix** Their names begin with `.gridspan-`.

**Test** `a_cache_keeps_only_what_attempts_that_counted_have_made_from_the_same_files`.

**Cost** None.
