# A forked worker changed its parent's large result

**Found by** an independent test of the clients.

**Seen.** The parent's array changed.

**Cause.** The mapping was shared.

**Fix.** It is private.

**Test.** `test_a_forked_worker_has_its_own_copy_of_a_mapped_result` in `crates/api/python/tests/test_cells.py`.

**Cost.** Pages that the program changes take memory, where they went to the temporary file.
