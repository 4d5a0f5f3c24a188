# A cancelled job never ended if the user's disk hung

**Found by** the review of the fixes to the shared folder.

**Seen** It kept its slots for as long as the disk hung. The fix that saves a cancelled job's files had caused it.

**Cause** Only calls that failed counted against the job's patience, and this one never returned.

**Fix** A cancelled job also gives up once no query has been answered for a minute.

**Test** Only the review's script, by hand.

**Cost** None.
