# A script that read ahead gave zeros

**Found by** an independent test of the clients.

**Seen.** `list(gridspan.chunks())` saved empty outputs, with exit 0.

**Cause.** Asking for a chunk completes the last.

**Fix.** It fails if the asking thread has not used the last chunk, unless another has written its output.

**What is left.** A script that looks at each chunk and writes later is the same, at that moment, as a filter that drops it.

**Test.** `test_a_script_cannot_take_a_chunk_before_it_has_used_the_last` in `crates/api/python/tests/test_cells.py`.

**Cost.** A script that never looks at its chunks must call `chunk.write([], dtype)`.
