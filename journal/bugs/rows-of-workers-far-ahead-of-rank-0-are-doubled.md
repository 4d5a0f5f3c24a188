# Rows of workers that were far ahead of rank 0 were doubled

**Found by** the outside test of the clients.

**Seen** After a restart the output had 38 rows for 24 shots, with exit 0.

**Cause** Only rows from the last interval before the checkpoint were suspected of coming again.

**Fix** So is any earlier row of a form that recurs. The rows stay, and `mpirun` says so and exits with 5.

**Test** `a_follower_that_was_many_checkpoints_ahead_is_reported`, in `rollback.rs`.

**Cost** None.
