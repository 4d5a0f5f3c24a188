# A local job failed if a shot was archived after its chunk

**Found by** an independent test of the last fixes.

**Seen.** The job did all its work, and then failed for a file that it had finished with.

**Cause.** At its end it read again every file whose stamp had moved.

**Fix.** A stamp that was unchanged after each read vouches for those reads, so only a file that had been touched by then is read again. So is one whose stamp may miss a write, as in memory.

**Test.** `a_local_job_outlasts_an_input_that_is_archived_once_it_has_been_read` in `jobs/own_files.rs`.

**Cost.** None.
