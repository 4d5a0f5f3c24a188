# A package missed the variable that names its settings

**Found by** an independent test of the clients.

**Seen.** 3000 for 1500.

**Cause.** An earlier fix took every `…CONFIG_DIR` and `XDG_…` for the machine's own.

**Fix.** Only folders of caches and temporary files are.

**Test.** `test_a_program` with "a variable that names a package's settings", in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
