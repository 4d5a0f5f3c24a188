# The user's file was destroyed once a rank had moved it to `$TMPDIR` and changed it

**Found by** the outside test of the clients.

**Seen.** After `mv survey $TMPDIR; gzip $TMPDIR/survey; exit 3` no copy was left. Nor was one if the file lay behind 4,096 other names.

**Cause.** The copy was looked for by its size, and only at the checkpoint or the failure.

**Fix.** The node also looks as the rank removes the file, when a move's copy is still the same, and remembers the size. A folder with too many names is taken to hold a copy.

**What is left.** Under `--no-shared-folder` the node sees no removal as it happens.

**Test.** `so_is_one_that_was_changed_there_or_lies_among_many_others` in `testing/system/tests/mpi/losses.rs`.

**Cost.** To remove a file of the user's that was read waits for that look, for about a million names in all. A job that has used up a file in `$TMPDIR` and restarts later keeps the original, with exit 5.

**Since.** Under `--no-shared-folder` no node sees the removal, so sizes are not compared there. If a file of the user's is gone, and scratch holds any bytes, a failure, a cancel or a restart keeps the originals.
The price is a needless exit 5 after the restart of a job that rightly removed an input. One case is left: the rank moves the file away, changes its size there, and puts another in its place.
