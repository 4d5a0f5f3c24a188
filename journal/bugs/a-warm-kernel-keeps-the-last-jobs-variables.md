# A warm script kept the last job's GRIDSPAN_FILE

**Found by** the outside test of inputs and data.

**Seen.** A `--tasks` job saw the file of the job before it.

**Cause.** `gridspan.chunks()` never unset a variable.

**Fix.** See [the same bug in a function](warm-kernel-keeps-the-last-jobs-key.md).

**Test.** `test_a_warm_kernel_has_only_its_present_chunk_s_variables` in `crates/api/python/tests/test_warm.py`.

**Cost.** None.
