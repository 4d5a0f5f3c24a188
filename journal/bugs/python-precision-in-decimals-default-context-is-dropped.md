# A precision in `decimal.DefaultContext` was dropped

**Found by** an independent test of the changes to Python.

**Seen.** The job computed with 28 digits.

**Cause.** A context was sent only if it differed from the program's own default.

**Fix.** It is compared with Python's.

**Test.** `test_a_program` with "a precision for every thread", in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
