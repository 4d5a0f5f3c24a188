# Like rows of workers that were ahead of rank 0 were doubled

**Found by** the outside test of the clients.

**Seen.** A restarted job printed 38 rows for 24 shots, with exit 0.

**Cause.** A worker with no row after the checkpoint was doubted only for rows that name their step.

**Fix.** Rows that are alike are doubted too if they come again, unless they are a greeting, or as many came before each checkpoint. The exit is then 5.

**Test.** `a_follower_that_was_many_checkpoints_ahead_is_reported` and the next test in `crates/api/client/src/mpi/rollback.rs`.

**Cost.** A worker that was in step, but whose like rows fell unevenly between checkpoints, gives a needless exit 5.
