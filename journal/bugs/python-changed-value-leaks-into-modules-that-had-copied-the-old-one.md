# A changed value leaked into modules that had copied the old one

**Found by** the outside test of the clients.

**Seen.** `config.DX = 5` also changed `solver.DX`, which came from `from config import DX`.

**Cause.** The node applied the change before it imported the other modules.

**Fix.** [The modules are compared and restored as one graph](python-rebinding-a-dict-overwrites-the-old-one-on-the-nodes.md).

**Test.** `test_a_generated_program` in `crates/api/python/tests/test_modules.py`.

**Cost.** See that entry.
