# A `memoryview` arrived as bytes

**Found by** an independent test of the clients.

**Seen.** 187 for 4500.

**Cause.** cloudpickle sends its bytes.

**Fix.** It is made again on what it shows. A part of a buffer that can be written is refused. See `_reducers.py`.

**Test.** `test_a_value_of_the_script_s` with "memory with a format", and the generated test beside it, in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
