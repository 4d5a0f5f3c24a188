# An optional file that exists nowhere refused its job

**Found by** an independent test of the Python fixes.

**Seen.** `exists()` beside a module failed the job. A fix for 0.6 had caused it.

**Cause.** The node did not know that the user lacks it too.

**Fix.** It is told so for the names that the code writes out.

**Test.** "an optional file that the user lacks too" in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
