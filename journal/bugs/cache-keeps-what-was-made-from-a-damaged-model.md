# A cache kept what was made from a damaged model

**Found by** an independent test of kernels and their nodes.

**Seen** The attempt was dropped, and every later chunk used the table that it had cached.

**Cause** A cache was kept once its kernel had exited with 0, before the attempt was judged.

**Fix** A cache carries the `Standing` of the last attempt that wrote to it. Unless that has counted, the next attempt finds it empty.

**Test** `a_cache_keeps_only_what_attempts_that_counted_have_made_from_the_same_files`. Its attempt is dropped for being empty.

**Cost** A slot that can get only a cache whose attempt is still being judged compiles again. Not measured.
