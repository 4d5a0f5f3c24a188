# A gateway that was rolled back failed an MPI job

**Found by** the second outside test of the operator's tools.

**Seen.** With a new node under an older gateway, a job whose one rank got 32 checkpoints ahead was halted with "the node of rank 0 died" until it failed.

**Cause.** The node said that it had skipped a checkpoint, and the gateway takes a message that it cannot read for a death.

**Fix.** A gateway now says that it knows that message. Under one that does not, the node leaves the checkpoint unlisted, and says why in the job's log.

**Test.** `a_checkpoint_is_right_or_skipped_on_hosts_of_two_releases` in `testing/system/tests/upgrade/checkpoints.rs`.

**Cost.** Under such a gateway no later checkpoint of that start is saved. Format: a new field in what a node is told at a start.
