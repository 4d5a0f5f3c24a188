# A restarted Python rank could not attach to its job

**Found by** the outside test of the shared folder.

**Seen.** After a restart on another node, the rank was told that its id named a different job, and the MPI job failed.

**Cause.** A rank sends its node's copy of the environment, whose scripts name that copy's path.

**Fix.** [Software is recognised by its essence](python-resume-is-refused-after-an-import-writes-bytecode.md), which leaves that
path out.

**Test.** `an_environment_keeps_its_essence_with_new_bytecode_and_on_a_node_but_not_if_it_is_edited` in
`crates/runtime/software/src/pack.rs`.

**Cost.** See that entry.
