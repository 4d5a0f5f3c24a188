# A module bound to a name did not reach the nodes

**Found by** the outside test of the clients.

**Seen.** `solver.physics = elastic` was ignored.

**Cause.** Values that are modules were skipped.

**Fix.** [The modules are compared and restored as one graph](python-rebinding-a-dict-overwrites-the-old-one-on-the-nodes.md).

**Test.** `test_a_generated_program` in `crates/api/python/tests/test_modules.py`.

**Cost.** See that entry.
