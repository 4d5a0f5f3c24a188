# An inlined Numba helper refused its job

**Found by** an independent test of the Python fixes.

**Seen.** A global was said to have changed. A fix for 0.6 had caused it.

**Cause.** It was another module's, of the same name.

**Fix.** Only reads in the function's own file count.

**Test.** `test_a_global_that_numba_has_frozen_is_refused_once_it_has_changed` in `crates/api/python/tests/test_exactness.py`, which needs Numba.

**Cost.** None.
