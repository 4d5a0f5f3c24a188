# A lock that must not wait succeeded if its holder had run a command

**Found by** an independent test of the changes to the MPI folder.

**Seen.** `lockf(LOCK_NB)` and `F_SETLK` wait up to a second and then succeed, if the holder has run any command, so claimed work is done by every rank.

**Cause.** A child's close of its descriptor was taken for the coming end of the lock.

**Fix.** For an `fcntl` lock, only a close by the locker is.

**Test.** `so_must_one_whose_holder_has_run_a_command` in `folder/habits/handovers.py`.

**Cost.** Not measured.
