# A slow disk failed a stage as if the cache were full

**Found by** an independent test of operators' steps.

**Seen** `stage` said "no room" of a cache that was nearly empty.

**Cause** Sick hosts were not asked, and no answer was taken for a full cache.

**Fix** While a gateway's disk is sick, the output waits.

**Test** None in the project: the script that showed it was run again.

**Cost** None.
