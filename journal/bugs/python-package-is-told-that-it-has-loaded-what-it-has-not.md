# A package was told that it had prepared what it had not

**Found by** an independent test of the changes to Python.

**Seen.** 3 for 9. The function's own `prepare(8)` did nothing on a node.

**Cause.** The new search for settings took `_order` for one, since an argument was stored there.

**Fix.** A function that also stores something of its own making, or asks for the value first, is no setter.

**Test.** `test_a_program` with "a package that notes what it has prepared", in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
