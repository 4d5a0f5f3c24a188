# A script that read ahead gave zeros

**Found by** an independent test of the clients.

**Seen.** `list(gridspan.chunks())` saved empty outputs, with exit 0. After a first fix, so did a script that looked at each chunk, gathered a batch, and wrote later.

**Cause.** Asking for a chunk completes the last.

**Fix.** A long-lived script fails if it asks for a chunk before it has written the last. The first fix noted which threads had used a chunk, and is deleted.

| not chosen, and not built | why |
| --- | --- |
| Fail at the late write | It does fail. But the chunk has been saved as empty by then. |
| Count the script's references to the chunk | `enumerate` and progress bars hold one, and a script that reads one chunk ahead holds no more than a loop does. |

**Test.** `test_a_script_cannot_take_a_chunk_before_it_has_written_the_last` in `crates/api/python/tests/test_cells.py`.

**Cost.** A filter, or a script that only leaves files, must call `chunk.write([], dtype)`. At the moment at which it asks, it cannot be told from one that will write later.
