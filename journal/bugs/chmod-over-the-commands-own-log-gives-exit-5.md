# `chmod` over the command's own log gave exit 5

**Found by** the review of the delivery's fix.

**Seen.** `gridspan mpirun sh -c 'chmod -R g+w .; echo solved' >out.log` exited with 5, and the log did not get its mode.

**Cause.** The command had written to the log since the job saw it, so it was taken for another file.

**Fix.** A file that has the same inode and mode as the job found, and that a process still has open for writing, gets the job's mode and keeps its own time. That holds for `| tee out.log` too.

**Test.** `a_log_that_is_still_being_written_gets_the_jobs_mode_and_keeps_its_time` in `crates/api/client/src/mpi/folder/commit/tests.rs`.

**Cost.** None.
