# A module that logs to `/tmp` was refused

**Found by** an independent test of the Python fixes.

**Seen.** Its trial import failed. A fix for 0.6 had caused it.

**Cause.** It could write no file outside its folder, nor make shared memory.

**Fix.** `open` writes a private file there, and new shared memory is allowed.

**Test.** "a module that opens a log and shared memory" in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
