# A cached call that had set up a package had no effect on nodes

**Found by** an independent test of the known limits.

**Seen.** 30 for 90.

**Cause.** The cache's entry was sent, and the package's setting was not.

**Fix.** The setting is sent, [as any other is](python-setting-of-an-installed-package-is-dropped.partly.md).

**Test.** `test_a_program` with "a cached call that has set up an installed package", in `crates/api/python/tests/test_exactness.py`.

**Cost.** None of its own.
