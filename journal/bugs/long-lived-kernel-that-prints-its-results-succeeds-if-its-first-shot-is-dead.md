# A kernel that printed its results gave an empty one if its first shot was dead

**Found by** an independent test of the fixes.

**Seen.** A long-lived kernel wrote nothing through the library for its first chunk, and printed the rest. The job exited 0 with an empty result.

**Cause.** One empty write made all that the kernel ever printed count as messages.

**Fix.** It excuses only that chunk's.

**Test.** No test of the project. The script showed it before the fix, and held after it.

**Cost.** None.
