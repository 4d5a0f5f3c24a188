# A script's class lost an attribute that a mixin has too

**Found by** an independent test of the clients.

**Seen.** 2 for 8.

**Cause.** cloudpickle leaves out what any direct parent has.

**Fix.** `vars()` is sent whole. See `_reducers.py`.

**Test.** `test_a_value_of_the_script_s` with "a mixin's attribute", and the generated test beside it, in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
