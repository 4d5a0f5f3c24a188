# An object that was changed in place was stale in a default argument

**Found by** the outside test of the clients.

**Seen.** After `CONFIG.velocity = 4500`, `def run(config=CONFIG)` used the old velocity.

**Cause.** The node bound the name to a copy, and left the object's other holders alone.

**Fix.** [The modules are compared and restored as one graph](python-rebinding-a-dict-overwrites-the-old-one-on-the-nodes.md).

**Test.** `test_a_generated_program` in `crates/api/python/tests/test_modules.py`.

**Cost.** See that entry.
