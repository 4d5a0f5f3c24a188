# A module that only a changed value refers to lost its changes

**Found by** the outside test of the clients.

**Seen.** After `wavelets.FREQUENCY = 30; solver.source = wavelets.ricker`, the nodes used the old frequency.

**Cause.** Such modules were copied, but not searched.

**Fix.** [The modules are compared and restored as one graph](python-rebinding-a-dict-overwrites-the-old-one-on-the-nodes.md).

**Test.** `test_a_generated_program` in `crates/api/python/tests/test_modules.py`.

**Cost.** See that entry.
