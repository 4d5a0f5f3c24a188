# Absent nodes and a new scheduler failed a queued MPI job

**Found by** the outside test of the known issues.

**Seen.** A job that needed every slot failed with "too many ranks".

**Cause.** A job that has once fitted does without nodes that stay away, but only the old scheduler knew that it had.

**Fix.** A scheduler assumes so for the jobs that it finds when it begins, if they fit with the absent nodes.

**Test.** `a_queued_job_does_without_absent_nodes_under_a_new_scheduler_too` in `crates/core/scheduler/src/gang/tests.rs`.

**Cost.** Such a job that never fitted now runs on fewer slots, and does not fail.
