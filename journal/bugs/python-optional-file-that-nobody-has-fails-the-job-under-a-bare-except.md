# An optional file that nobody had failed the job under a bare `except`

**Found by** an independent test of the latest fixes.

**Seen.** The function was refused a file that the user lacked too.

**Cause.** Handlers were known by the names of their exceptions.

**Fix.** A bare one counts, and so does `BaseException`.

**Test.** `test_a_program` with "an optional file that a package does not find, with a handler of everything", in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
