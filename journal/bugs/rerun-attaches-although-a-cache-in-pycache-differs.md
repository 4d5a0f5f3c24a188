# A rerun attached although compiled code in `__pycache__` differed

**Found by** an independent test of the known limits.

**Seen** It gave 1500 for 4500.

**Cause** Nearly all of that folder was left out of what identifies software.

**Fix** Only bytecode that Python checks against its source is left out.

**Test** `compiled_code_beside_the_bytecode_is_part_of_an_environments_essence`, in `crates/runtime/software/src/pack.rs`.

**Cost** A rerun is refused if Numba has written its cache there since.
