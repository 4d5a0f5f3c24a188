# `submit` crashed on a parallel Numba function

**Found by** an independent test of the Python fixes.

**Seen.** `KeyError: 'value'`. A fix for 0.6 had caused it.

**Cause.** Every step of the compiled code was asked for a value.

**Fix.** Only assignments are.

**Test.** `test_a_global_that_numba_has_frozen_is_refused_once_it_has_changed` in `crates/api/python/tests/test_exactness.py`, which needs Numba.

**Cost.** None.
