# A view of a dictionary was parted from it

**Found by** an independent test of the clients.

**Seen.** 2 for 8.

**Cause.** cloudpickle sends a copy.

**Fix.** The view is made again on the dictionary, and so is a record on its array. See `_reducers.py`.

**Test.** `test_a_value_of_the_script_s` with "views of a dictionary", and the generated test beside it, in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
