# An optional file above a package seemed absent

**Found by** an independent test of the clients.

**Seen.** 1.0 for 2.5, in a project whose package lies in `src/`.

**Cause.** Only paths within the folder of the modules were guarded.

**Fix.** So are the two folders above it.

**Test.** `test_a_program` with "an optional file above a package", in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
