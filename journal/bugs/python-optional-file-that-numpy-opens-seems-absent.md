# An optional file beside a module seemed absent if a package opened it

**Found by** an independent test of Python.

**Seen.** `numpy.loadtxt` of a table beside the user's module raised `OSError` in the kernel, the module took its default, and the job exited with 0.

**Cause.** A look for a file that was not sent was refused only if the nearest caller outside the standard library was the user's code.

**Fix.** It is also refused if the user's code gave the package that very path. To refuse whenever the user's code is on the stack would also refuse packages that search `sys.path` for files of their own.

**Test.** "an optional file that a package opens" in `crates/api/python/tests/test_exactness.py`, and the sound case after it.

**Cost.** None measured.
