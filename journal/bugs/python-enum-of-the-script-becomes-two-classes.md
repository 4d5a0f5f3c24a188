# A script's class became two on the nodes

**Found by** the outside test of the clients.

**Seen.** `solver.MODE == Mode.ELASTIC` was false after `solver.MODE = Mode.ELASTIC`.

**Cause.** The function and the changes were unrelated pickles, each with a copy of the class.

**Fix.** [The modules are compared and restored as one graph](python-rebinding-a-dict-overwrites-the-old-one-on-the-nodes.md).

**Test.** `test_a_generated_program` in `crates/api/python/tests/test_modules.py`.

**Cost.** See that entry.
