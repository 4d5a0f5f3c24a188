# Long-lived kernels had no cache

**Found by** an independent test of the clients.

**Seen** `$GRIDSPAN_CACHE` and the compilers' variables were not set under `--long-lived`.

**Cause** Such a kernel's sandbox was made by other code, which leased no folder.

**Fix** Both kinds share that code. The folder is kept as the first chunk has left it. A warm kernel is replaced if the next job has other files and the folder holds more than the compilers' caches.

**Test** `its_cache_lasts_for_as_long_as_the_jobs_files_are_the_same`.

**Cost** The folder is read when a kernel starts, and after its first chunk.
