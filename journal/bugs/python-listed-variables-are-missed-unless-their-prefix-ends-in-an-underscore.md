# Variables that a function picked from a listing were missed

**Found by** an independent test of the clients.

**Seen.** 0 for 5.

**Cause.** An earlier fix listed an inherited variable only if the code had a constant that looked like its prefix.

**Fix.** That guess is deleted. All are listed, with stand-ins that a copy may pass through `str`.

**Test.** `test_a_program` with "variables that are picked from a listing", in `crates/api/python/tests/test_exactness.py`.

**Cost.** A function that prints or searches all values is refused.
