# A subclass of `Counter` lost its attributes

**Found by** an independent test of the clients.

**Seen.** 1000 for 40.

**Cause.** An inherited `__reduce__` knows nothing of them.

**Fix.** The object is made by its parent in the standard library, and then given its attributes. A module's is compared by them too. See `_reducers.py`.

**Test.** `test_a_value_of_the_script_s` with "heirs of the standard library", and the generated test beside it, in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
