# A site without nodes vouched for a changed file

**Found by** the outside test of data and reuse.

**Seen** A file was edited after the only site that had read it lost its nodes. A series reused everything.

**Cause** No answer counted as "the same".

**Fix** Other sites' nodes stand in for a silent site. What none of them confirms is computed again, and a job that is done is not attached to.

**Test** `work_is_reused_only_while_all_that_its_kernels_read_or_looked_for_is_the_same` in `testing/system/tests/jobs/reads.rs`.

**Cost** See [the entry on modules](module-upgraded-in-mid-job-is-mixed.md).
