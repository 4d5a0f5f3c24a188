# Kept work took the room of a result

**Found by** the review of the replicas' fixes.

**Seen:** A replica with a small disk came back, and filled it with a cancelled job's work. Results that were saved meanwhile were never copied to it.

**Cause:** Kept work, which can be computed again, was copied beside the results and with the same right to the room.

**Fix:** An attempt to copy kept work has a budget: the free room, less the results that the replica lacks, less 1 GiB or half of a smaller disk. Only work that a majority of the voters does not have may use that last part.

**Test:** `kept_work_leaves_room_for_results_and_a_replica_without_room_for_it_recovers` in `testing/system/tests/replicas.rs`.

**Cost:** A replica that is short of room holds less kept work. No format changes.
