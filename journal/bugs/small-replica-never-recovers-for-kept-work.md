# A replica without room for kept work never recovered

**Found by** the review of the replicas' fixes.

**Seen:** A cancelled job's work fitted on two replicas, and not on the third. After a restart that one had every result, but `upgrade wait` never returned and `doctor` exited with 1.

**Cause:** A full disk counted as a failed attempt, which was repeated for ever.

**Fix:** A replica recovers without the work for which it [has no room](kept-work-takes-the-room-of-a-result.md), if the others' lists show it on a majority of the voters, at two sites. Its log names the job, and it tries again every minute. Work that is not that safe still holds up the recovery.

**Test:** `kept_work_leaves_room_for_results_and_a_replica_without_room_for_it_recovers` in `testing/system/tests/replicas.rs`.

**Cost:** None.
