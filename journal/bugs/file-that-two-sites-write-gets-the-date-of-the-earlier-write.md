# A file that two sites wrote got the date of the earlier write

**Found by** an independent test of the changes to the MPI folder.

**Seen.** A file that ranks at two sites write and then close can get the date of the earlier write, and seem older than a file that was written before it.

**Cause.** The fix for dates at a close dated held writes where they were made.

**Fix.** The sequencer dates them.

**Test.** `early_writes_that_take_a_date_back` in `folder/habits/handovers.py`.

**Cost.** Not measured.
