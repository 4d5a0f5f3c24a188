# A file that came or went was no change

**Found by** the outside test of data and reuse.

**Seen** A file of corrections was created or deleted. A series reused everything, and a running job mixed both.

**Cause** Only files that were there were recorded.

**Fix** Nodes [trace what kernels read](module-upgraded-in-mid-job-is-mixed.md). What they look for and do not find is recorded too.

**Test** `work_is_reused_only_while_all_that_its_kernels_read_or_looked_for_is_the_same` and `whatever_changes_under_a_job_fails_it_unless_its_own_kernels_write_it` in `testing/system/tests/jobs/reads.rs`.

**Cost** See [the entry on modules](module-upgraded-in-mid-job-is-mixed.md).
