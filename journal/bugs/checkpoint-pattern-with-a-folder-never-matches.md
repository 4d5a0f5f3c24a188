# A checkpoint's pattern with a folder never matched

**Found by** the outside test of MPI jobs.

**Seen.** `--checkpoint-each 'restart/*.bin'` took no checkpoint and said nothing, so a fault lost the whole run.

**Cause.** The pattern was tried on a path within `$GRIDSPAN_CHECKPOINT`, but not within the job's folder.

**Fix.** It is tried within both. A job with a pattern that finishes with no checkpoint says so.

**Test.** `a_pattern_may_have_a_folder_and_one_that_never_matches_is_named` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** None.
