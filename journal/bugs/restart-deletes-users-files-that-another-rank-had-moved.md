# A restart deleted inputs that ranks had only moved

**Found by** the outside test of the shared folder.

**Seen.** Four of six inputs existed nowhere after a restart, with exit 0.

**Cause.** A checkpoint holds each rank's changes up to its own point. It had one rank's `rmdir` without another's later moves that had emptied the folder, and the folder took its files along.

**Fix.** The mirror checks each change that it keeps against those that it has left out (`folder/src/omissions.rs`): the same name, a moved or removed folder with changes in it, a path that has moved, or the same bytes. If one may depend on another, the checkpoint is skipped, the job's log says so, and the last one stays. No rank waits.

**Test.** `a_checkpoint_with_an_rmdir_and_without_the_moves_before_it_is_skipped` in `testing/system/tests/mpi/checkpoints.rs`; `a_checkpoint_is_skipped_if_a_rank_relied_on_what_another_did_after_its_point` and the random `a_checkpoint_is_a_state_that_one_machine_could_reach` in the folder's crate; `a_checkpoint_that_one_site_skips_replaces_none_and_holds_up_none` in the scheduler's.

**Cost.** Ranks that race on the same files get fewer checkpoints. A site's report has a new field. What ranks only read is not in the log, and is not checked.
