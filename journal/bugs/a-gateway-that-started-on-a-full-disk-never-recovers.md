# A gateway that started on a full disk never recovered

**Found by** the outside test of the data.

**Seen:** A gateway restarted while something else had filled its disk. With 298 MiB free again, a model of 20 MB still waited for room.

**Cause:** The default budget was half of what was free at the start, on nodes too.

**Fix:** The disk is measured every second, and the default budget is half of the most that has been free.

**Test:** `a_gateway_that_started_on_a_full_disk_uses_the_room_that_is_freed` in `testing/system/tests/site/room.rs`. It also passes without the fix, so only the outside script has shown the bug.

**Cost:** A `statvfs` each second. How far a gateway reads ahead is still settled at its start.
