# A package on PYTHONPATH was replaced by the nodes' version

**Found by** the outside test of the clients.

**Seen.** With a newer package first on `PYTHONPATH`, the nodes silently used the environment's.

**Cause.** Whatever pip had installed anywhere was taken to be on the nodes.

**Fix.** A package outside the interpreter's own folders is sent whole, with its libraries, if the function or a sent module
imports it. One that only a package of the environment imports is not noticed.

**Test.** `test_a_written_program` in `crates/api/python/tests/test_modules.py`.

**Cost.** Such a package is copied at each submission, unless `env` names its folder in `PYTHONPATH`.
