# A sent kernel's libraries were not checked

**Found by** the outside test of data and reuse.

**Seen** A site's library was upgraded. A series reused everything, and a running job mixed both versions.

**Cause** Only an installed program's libraries were followed.

**Fix** Nodes [trace what kernels read](module-upgraded-in-mid-job-is-mixed.md). The loader opens a library like any other file.

**Test** `whatever_changes_under_a_job_fails_it_unless_its_own_kernels_write_it` in `testing/system/tests/jobs/reads.rs`, whose kernel is sent.

**Cost** See [the entry on modules](module-upgraded-in-mid-job-is-mixed.md).
