# A file that a rank moved to scratch was destroyed at a good end

**Found by** an independent test of MPI jobs.

**Seen.** A rank moved the survey to `$TMPDIR`, worked on it and ended well. No copy was left, and the exit was 0.

**Cause.** Nodes told what was in scratch only at checkpoints and after failures.

**Fix.** They tell at a good end too. If a file of the user's is gone, with nothing in its place, and scratch may still hold it, the delivery keeps it and exits with 5. A rank that removes its copy, or writes a new file under the old name, has meant that.

**Test.** `a_file_whose_only_copy_may_be_in_scratch_is_kept` in `testing/system/tests/mpi/losses.rs`.

**Cost.** Under `--no-shared-folder` no node sees a move. So a job there that removes a file of the user's, and leaves anything in scratch, keeps the file and exits with 5.
