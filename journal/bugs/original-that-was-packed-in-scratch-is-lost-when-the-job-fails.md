# An original that was packed in scratch was lost when the job failed

**Found by** an independent test of MPI jobs.

**Seen.** Under `--no-shared-folder` a rank moved the survey to `$TMPDIR`, packed it, began a new one and failed. The stub replaced the survey.

**Cause.** An original was kept only if scratch had a file of its size, or nothing was in its place.

**Fix.** If such a job fails or is cancelled while scratch holds any bytes, replaced files are kept as `NAME.before-ID`.

**Test.** `a_file_that_a_rank_has_moved_to_scratch_and_changed_outlasts_a_failure` in `testing/system/tests/mpi/unshared.rs`.

**Cost.** Some files are kept needlessly after a failure.
