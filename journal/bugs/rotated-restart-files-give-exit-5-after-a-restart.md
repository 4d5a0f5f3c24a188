# Rotated restart files gave exit 5 after a restart

**Found by** the outside test of the clients.

**Seen.** A job with nothing in scratch kept an earlier run's `restart.1`, which it had removed.

**Cause.** The node's own copy of the new restart file was as long, and so was the one that a restart puts in `$GRIDSPAN_CHECKPOINT`. Each passed for the old one, moved.

**Fix.** The first is removed before the look, and restored files do not count while they are unchanged.

**Test.** `a_restart_file_is_not_taken_for_the_one_before_it_that_was_moved_to_scratch` in `testing/system/tests/mpi/losses.rs`.

**Cost.** None.
