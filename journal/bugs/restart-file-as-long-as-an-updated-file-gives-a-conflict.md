# A restart file as long as an updated file gave a conflict

**Found by** an independent test of the shared folder.

**Seen.** A job made a file of the user's longer, and kept a restart file of its old length. After a restart it exited with 5.

**Cause.** The restart file could be a copy of the original, and that doubt passed from a checkpoint to all later results.

**Fix.** `$GRIDSPAN_CHECKPOINT` comes back, so a restart can finish an update that it makes from there. The doubt now lasts only if a file of the user's is gone, or if the copy may be in other scratch. A job that fails, or ends with that checkpoint, still keeps the original.

**Test.** `losses::a_restart_file_that_comes_back_keeps_an_updated_file_only_if_the_job_fails`.

**Cost.** None.
