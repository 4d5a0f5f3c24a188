# An MPI result named a pack that the replicas had dropped

**Found by** the outside test of the shared folder.

**Seen:** After a restart, a checkpoint lacked a file that the ranks still had. The job was done, but no replica had that file.

**Cause:** The replicas keep only the latest checkpoint's packs. No site can make again a pack from before the restart, and the result that named it was sealed unchecked.

**Fix:** Every checkpoint also names the packs of the one that its incarnation began from. And the [roll call](mpi-result-is-saved-on-a-replica-that-is-being-dismissed.md) never seals a draft with a file that no replica has.

**Test:** `ranks_are_halted_if_their_draft_names_a_file_that_no_replica_has` in `crates/core/scheduler/src/replica/tests/copies.rs`. Keeping the packs has no test of its own: the checkpoint that lacked the file is now skipped, and no other way to such a checkpoint is known.

**Cost:** After a restart the replicas keep up to one more checkpoint's packs.
