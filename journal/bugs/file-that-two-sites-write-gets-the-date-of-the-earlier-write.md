# A file that two sites wrote got the date of the earlier write

**Found by** an independent test of the changes to the MPI folder.

**Seen.** A file that ranks at two sites write and then close can get the date of the earlier write, and seem older than a file that was written before it.

**Cause.** The fix for dates at a close dated held writes where they were made.

**Fix.** The sequencer dates them.

**Test.** Its script now holds. The project has no test of its own yet.

**Cost.** Not measured.
