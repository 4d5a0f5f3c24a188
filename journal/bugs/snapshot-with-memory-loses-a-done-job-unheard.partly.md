# A snapshot with memory lost a done job, if one replica had missed the last start

**Found by** an independent test of the known limits.

**Seen:** Replica a was stopped, and its disk and mark were kept. It started while b was cut off, and a job was done at a and c. Then a went back to the snapshot, c was paused, and a and b elected a leader without the job.

**Cause:** The mark showed the disk to be current, and the restored clock did not show it to be old. [The earlier guard](snapshot-with-memory-loses-a-done-job.md) needed a replica that had heard of the first start, and nothing made sure of one.

**Fix:** A start from the mark needs witnesses, and two starts from one disk have one in common: see [the design](../witnesses-of-a-start.md). No clock is trusted. **Left:** a witness whose own disk goes back at the same time, and a snapshot that was taken while the replica's process ran. That page shows why no protocol can tell it from a pause.

**Test:** `a_machine_that_goes_back_with_its_mark_loses_nothing_whoever_has_missed_its_last_start` in `crates/core/consensus/src/tests/snapshots.rs`, for every bare majority of three, four and five replicas.

**Cost:** One more round trip and one more sync at a start, and a small write when a replica loses touch with its tie-breaker. [The design](../witnesses-of-a-start.md#what-it-costs) has the cost in availability.
