# A script's class had its attributes sorted

**Found by** an independent test of the clients.

**Seen.** 13 for 33.

**Cause.** cloudpickle sorts them.

**Fix.** `vars()` is sent whole and in order, and `__slots__` are real. See `_reducers.py`.

**Test.** `test_a_value_of_the_script_s` with "a class's order", and the generated test beside it, in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
