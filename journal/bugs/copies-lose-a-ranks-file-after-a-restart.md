# Copies lost a rank's file after a restart

**Found by** the outside test of the shared folder.

**Seen.** With `--no-shared-folder`, two ranks wrote one name, before and after a checkpoint. After a restart the later replaced the earlier, with exit code 0.

**Cause.** A restart fills every copy from the checkpoint, which did not say whose file was whose.

**Fix.** The folder records which rank made each file. A rank's return never takes away another's, so both versions are kept and the job fails, as without a restart.

**Test.** `a_restart_keeps_a_ranks_changes_up_to_its_checkpoint_or_fails_the_job_by_name` in `testing/system/tests/mpi/unshared.rs`.

**Cost.** A checkpoint's tree has one more field for each file. An earlier build ignores it, and its checkpoints lack it.
