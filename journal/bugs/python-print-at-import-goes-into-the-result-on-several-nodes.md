# What a module printed at import went into the result

**Found by** the outside test of the clients.

**Seen.** With `nodes=2`, a module's greeting was at the start of the chunk's output.

**Cause.** Standard output was redirected only at the first chunk.

**Fix.** The kernel sets its output aside before it imports anything of the user's.

**Test.** `test_what_a_module_prints_as_it_is_imported_is_no_part_of_the_result` in `crates/api/python/tests/test_jobs.py`.

**Cost.** None.
