# An optional module seemed absent to `importlib`

**Found by** an independent test of Python.

**Seen.** `importlib.import_module("local_settings")` raised `ImportError` in the kernel, and the default was used.

**Cause.** Only `import` statements were followed to find the modules to send.

**Fix.** A name that is written out in a call of `import_module`, `find_spec` or `__import__` is followed too.

**Test.** "an optional module that is sought by its name" in `crates/api/python/tests/test_exactness.py`.

**Cost.** Such modules are sent, and are part of the job's identity.
