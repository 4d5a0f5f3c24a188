# An `OrderedDict` that is its own `__dict__` was parted from it

**Found by** an independent test of the Python fixes.

**Seen.** An attribute did not follow its item. A fix for 0.6 had caused it.

**Cause.** The attributes were copied.

**Fix.** That identity is sent.

**Test.** "heirs with their own ways to be filled" in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
