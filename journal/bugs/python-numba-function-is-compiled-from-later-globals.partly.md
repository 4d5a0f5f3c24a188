# A Numba function was compiled from later globals

**Found by** an independent test of the known limits.

**Seen.** 4500 for 1500.

**Cause.** Numba freezes globals as it compiles, and nodes compile afresh.

**Fix.** The values in its compiled code are compared with the present ones, and a difference is refused.

**What is left.** Numba keeps no record of an array's cells, of another module's attribute, or of anything for parallel code or code from its cache.

**Test.** `test_a_global_that_numba_has_frozen_is_refused_once_it_has_changed` in `crates/api/python/tests/test_exactness.py`, which needs Numba.

**Cost.** None.
