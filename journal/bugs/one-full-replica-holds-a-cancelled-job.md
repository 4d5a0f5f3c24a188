# One replica without room held a cancelled job for 100 s

**Found by** the outside test of the core.

**Seen** `resume` took over 100 s, and 3 s if that replica was killed.

**Cause** The saving of a stopped job's work waited for a replica that had said that it had no room.

**Fix** It waits only for those that have room.

**Test** `salvage::tests::a_replica_without_room_is_not_awaited`.

**Cost** None.
