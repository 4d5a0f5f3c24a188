# `--keep` removed a result early after slow commits

**Found by** an independent test of earlier leads.

**Seen:** With syncs of 0.9 s, a job with `--keep 10s` was gone 7 s after it was last shown as running.

**Cause:** An entry that moves the log's clock dated every job that had ended before it in the log. But its clock was read when it was proposed, which may be before those ends were committed.

**Fix:** The entry names the jobs that had ended when the clock was read, and dates only those. Entries of earlier releases are applied as before.

**Test:** `a_result_is_not_dated_by_a_clock_that_was_read_before_its_job_had_ended` in `crates/core/scheduler/src/replica/tests/expiry.rs`.

**Cost:** A few bytes in the log for each such job.
