# An incremental job reused work that had been found wrong

**Found by** the outside test of the core.

**Seen** A job failed for wrong work, and the next in its series inherited that work.

**Cause** Only `resume` looked at why the job had failed.

**Fix** The series offers no such job. The first job now also finishes rightly, since the empty outputs are never combined.

**Test** `work_that_was_found_wrong_is_not_offered_to_its_series`, in `crates/core/scheduler/src/replica/tests/mod.rs`.

**Cost** See [the fuller entry](a-site-that-passed-one-check-may-then-write-nothing.md).
