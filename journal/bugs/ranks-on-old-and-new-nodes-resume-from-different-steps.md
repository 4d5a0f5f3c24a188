# Ranks on old and new nodes resumed from different steps

**Found by** the second outside test of the operator's tools.

**Seen.** One of a job's two nodes had been upgraded. Each rank first opened its restart file for reading and writing. After a restart rank 0 went on after step 7 and rank 1 after step 8, with exit 0.

**Cause.** The older node counts such a look as a checkpoint, and reports no looks, so the scheduler saw no disagreement. An older gateway drops the looks, and an older scheduler ignores them.

**Fix.** The first fence counts the ranks whose node and gateway are new. If any is missing, a new node skips the checkpoints of `--checkpoint-each`. Under an older scheduler or gateway, where one skip ends all saving, it does so only once its own ranks have looked or used MPI-IO; a look on an older node alone is then as wrong as before the upgrade. A gateway sends an older scheduler no list that has looks. A node compares its own ranks itself.

**Test.** `a_checkpoint_is_right_or_skipped_on_hosts_of_two_releases` in `testing/system/tests/upgrade/checkpoints.rs`, and `a_scheduler_that_does_not_compare_looks_gets_no_list_that_has_any` in `crates/core/scheduler/src/gang/tests.rs`.

**Cost.** Availability: such a job saves nothing until it has restarted on upgraded hosts. Under an older scheduler or gateway, its ranks on older nodes wait after 32 checkpoints until that host is upgraded. Format: a new field in a fence, and one in a directive.
