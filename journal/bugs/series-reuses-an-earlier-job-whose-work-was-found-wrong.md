# A series reused an earlier job whose work was found wrong

**Found by** the third outside test of the core.

**Seen** The second job of a series failed for wrong work that it had taken from the first. The third took the same work, and was done with 40 of 48 shots.

**Cause** Only the job that had failed was passed over.

**Fix** If a job that has taken work over fails so, no ended job of its series offers its work any more. One that is resumed computes everything again.

**Test** `nor_is_the_work_of_the_job_from_which_it_was_taken_over`, in `crates/core/scheduler/src/replica/tests/mod.rs`.

**Cost** Speed: the series' sound work is computed again too. Format: the log's record of a job has one more field.
