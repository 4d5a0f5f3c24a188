# Closures no longer shared their variables

**Found by** an independent test of the clients.

**Seen.** 1 for 5.

**Cause.** cloudpickle gives each function new cells.

**Fix.** The cells themselves are sent. See `_reducers.py`.

**Test.** `test_a_value_of_the_script_s` with "closures that share a variable", and the generated test beside it, in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
