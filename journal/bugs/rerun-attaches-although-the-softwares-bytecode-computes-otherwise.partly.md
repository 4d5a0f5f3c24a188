# A rerun attached although the software's bytecode had changed

**Found by** the outside test of the clients.

**Seen.** It gave 1500 for 4500, after unchecked bytecode was compiled again.

**Cause.** All of `__pycache__` was left out of what identifies software.

**Fix.** Bytecode that Python never checks against its source counts. No import writes it.

**What is left.** Other caches there, such as Numba's, still do not count, since a mere run writes them.

**Test.** `an_environment_keeps_its_essence_with_new_bytecode_and_on_a_node_but_not_if_it_is_edited` in `crates/runtime/software/src/pack.rs`.

**Cost.** The first bytes of each `.pyc` are read once more.
