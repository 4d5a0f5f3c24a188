# The next job of a series took a stopped job's kept work

**Found by** the outside test of jobs' data.

**Seen:** A cancelled job kept 20 chunks. Once another job of its series had run, `fetch --partial` had none of them.

**Cause:** A job inherited partials by moving them out of the earlier job's folder.

**Fix:** It copies them if the earlier job can still be previewed and resumed. Those for which a replica has no room are computed again.

**Test:** `a_stopped_job_keeps_the_partials_that_the_next_of_its_series_inherits` in `crates/runtime/storage/tests/partials.rs`.

**Cost:** Such a job starts later by the time of the copy, and the replicas hold that work twice until the stopped job is removed.
