# A warm kernel kept the last job's variables

**Found by** the outside test of the clients.

**Seen.** A job with no input saw the `GRIDSPAN_KEY` and `GRIDSPAN_FILE` of the job before it.

**Cause.** The Python and C libraries set each chunk's variables, and never unset the last chunk's. The C library also kept the
first job's `GRIDSPAN_CHUNKS`.

**Fix.** Both replace them all at each chunk, and set `GRIDSPAN_CHUNK` too.

**Test.** `test_a_warm_kernel_has_only_its_present_chunk_s_variables` in `crates/api/python/tests/test_warm.py`, and
`a_chunk_does_not_keep_the_last_chunks_variables` in `crates/api/c/src/kernel.rs`.

**Cost.** None.
