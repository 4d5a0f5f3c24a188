# A dead replica could not be dismissed if kept work was missing

**Found by** the review of the replicas' fixes.

**Seen:** One chunk of a cancelled job was on no live replica. No result was missing, but `dismiss` of a dead replica never returned.

**Cause:** Kept work counted as lost only once every replica had answered, and that included the one that was being dismissed.

**Fix:** A dismissed replica that is out of reach is not waited for to give kept work. It is still asked if it comes back before the dismissal is complete, and still waited for to give results.

**Test:** `a_dismissed_replica_that_is_out_of_reach_is_not_waited_for_to_give_kept_work` in `crates/core/scheduler/src/replica/tests/copies.rs`.

**Cost:** Work that only the dismissed replica had is computed again by `resume`.
