# Work of an old module was reused

**Found by** the outside test of the known issues.

**Seen** After a module was upgraded, `--incremental`, `resume` and the same `--id` gave the old results.

**Cause** A node guessed what a kernel uses from the words of its command.

**Fix** Nodes [trace what kernels read](module-upgraded-in-mid-job-is-mixed.md). All three ask the nodes whether they still have it (`client/src/installations.rs`).

**Test** `work_is_reused_only_while_all_that_its_kernels_read_or_looked_for_is_the_same` in `testing/system/tests/jobs/reads.rs`.

**Cost** See [the entry on modules](module-upgraded-in-mid-job-is-mixed.md).
