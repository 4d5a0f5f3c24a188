# An optional file that nobody had failed the job if NumPy opened it

**Found by** an independent test of the fixes to Python.

**Seen.** A module that fell back to a default under `except IOError`, or after `numpy.ctypeslib.load_library`, was refused for a file that the user lacked too.

**Cause.** [The fix for packages that open files](python-optional-file-that-numpy-opens-seems-absent.md) took any local of the package's function for an argument. And the files that the user lacks were listed only for code that names `OSError` or a test.

**Fix.** Only arguments count, and the other names of that exception do too.

**Test.** The two cases of `crates/api/python/tests/test_exactness.py` that begin "an optional file that a package does not find" and "an optional library".

**Cost.** Whether such a file exists is part of more jobs' identities.
