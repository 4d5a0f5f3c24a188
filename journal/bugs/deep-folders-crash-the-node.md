# Deep folders crashed the node

**Found by** the outside test of security.

**Seen.** A kernel made 25,000 nested folders. The node overflowed its stack, and did so again at each start.

**Cause.** The standard library removes folders by recursion.

**Fix.** `remove_tree` goes down 32 levels at most, and moves what lies deeper to the top. It removes every folder in which
programs write: sandboxes, compiled code, ranks' scratch folders, and all of them at a node's start.

**Test.** `folders_are_removed_however_deeply_a_kernel_has_nested_them` in `crates/runtime/executor/tests/kernels.rs`.

**Cost.** None.
