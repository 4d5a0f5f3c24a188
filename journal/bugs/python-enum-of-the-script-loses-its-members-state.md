# A script's enumeration lost its members' state

**Found by** an independent test of the clients.

**Seen.** 1 and 2 for 1500 and 4500.

**Cause.** Members were remade from their values.

**Fix.** Each is sent with its data and its attributes, and the class with its tables. See `_reducers.py`.

**Test.** `test_a_value_of_the_script_s` with "enumerations", and the generated test beside it, in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
