# An optional file was missed if compiled code opened it

**Found by** an independent test of the latest fixes.

**Seen.** h5py found nothing, and the function took its default.

**Cause.** Only Python's own calls were watched.

**Fix.** A path counts as opened if a package encodes it, as h5py does, or if SQLite is given it.

**What is left.** Compiled code that takes the string as it is, as segyio does. To watch the function's exceptions would need a trace of every call, which slows sound jobs.

**Test.** `test_a_program` with "an optional file that a package gives to compiled code" and its neighbours, in `crates/api/python/tests/test_exactness.py`.

**Cost.** A kernel whose modules use `__file__` has a slower `os.fspath`. Not measured.
