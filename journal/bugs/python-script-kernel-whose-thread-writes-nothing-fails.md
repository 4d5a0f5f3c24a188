# A script's thread could not give a chunk an empty output

**Found by** an independent test of the Python fixes.

**Seen.** The chunk was said to be unused. A fix for 0.6 had caused it.

**Cause.** Another thread's write was known by the output's length.

**Fix.** The call itself is noted.

**Test.** `test_a_script_cannot_take_a_chunk_before_it_has_written_the_last` in `crates/api/python/tests/test_cells.py`.

**Cost.** None.
