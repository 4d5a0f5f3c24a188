# A function bound in a class did not reach the nodes

**Found by** the outside test of the clients.

**Seen.** `Solver.stencil = eighth_order` was ignored.

**Cause.** Any function of a module was taken for part of the class's source.

**Fix.** [The modules are compared and restored as one graph](python-rebinding-a-dict-overwrites-the-old-one-on-the-nodes.md).

**Test.** `test_a_generated_program` in `crates/api/python/tests/test_modules.py`.

**Cost.** See that entry.
