# A script with a Numba function could not attach to its job

**Found by** an independent test of the clients.

**Seen.** Its second run was refused as another job.

**Cause.** Numba pickles a function with a random tag.

**Fix.** The function is sent without the tag, and each kernel makes its own. A fixed tag would give a warm kernel the last job's function.

**Test.** `test_a_script_with_functions_of_numba_s_attaches_when_it_is_run_again` in `crates/api/python/tests/test_exactness.py`, which needs Numba.

**Cost.** None.
