# `make` in the cache ran the last job's program

**Found by** an independent test of kernels and their nodes.

**Seen** After an edit of a broadcast source, half of the chunks were computed by the old program.

**Cause** A cache was emptied when traced reads changed, and a job's own files are not traced. Packed files all have one date, so `make` saw no edit.

**Fix** A cache knows the digest of the last job's own files. A job with other files finds only the caches of the compilers that know their entries' sources: Devito's, Numba's, CUDA's, CuPy's, Triton's and PyTorch's.

**Test** `a_cache_keeps_only_what_attempts_that_counted_have_made_from_the_same_files`.

**Cost** What a kernel keeps in `$GRIDSPAN_CACHE` or `$XDG_CACHE_HOME` is made again in each job that has a new model. Not measured.
