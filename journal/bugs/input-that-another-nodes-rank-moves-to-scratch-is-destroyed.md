# A file that another node than rank 0's had in `$TMPDIR` was destroyed

**Found by** the outside test of the clients.

**Seen.** Under `--checkpoint-on`, a restart lost the file that rank 1 had moved.

**Cause.** Only a node that took a snapshot looked at its scratch folders.

**Fix.** The others look when the checkpoint is listed, and also report the moves that they have seen.

**Test.** `so_is_one_that_a_node_without_rank_0_had_there_at_a_checkpoint` in `testing/system/tests/mpi/losses.rs`.

**Cost.** One more look on each node for each saved checkpoint.
