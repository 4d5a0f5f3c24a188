# A bounded `OrderedDict` failed its job

**Found by** an independent test of the Python fixes.

**Seen.** Its `__setitem__` lacked an attribute. A fix for 0.6 had caused it.

**Cause.** Items were put in through the subclass, before its attributes.

**Fix.** They are put in by the parent's methods.

**Test.** "heirs with their own ways to be filled" in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
