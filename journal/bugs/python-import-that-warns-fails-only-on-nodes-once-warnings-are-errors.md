# An import that warns failed only on the nodes

**Found by** an independent test of the fixes to Python.

**Seen.** With warnings as errors, a function that imported a module which the program had loaded before failed, where a direct call does not.

**Cause.** [The filters were sent](python-warning-that-the-program-makes-an-error-is-passed-over.md), and a kernel loads the module only then.

**Fix.** They do not apply during an import.

**Test.** "an import that warned before warnings were errors" in `crates/api/python/tests/test_exactness.py`.

**Cost.** A module that only the function imports may warn without an error.
