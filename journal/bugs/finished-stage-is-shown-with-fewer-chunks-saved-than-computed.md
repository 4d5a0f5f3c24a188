# A finished job was shown with fewer chunks saved than it has

**Found by** an independent test of the operators' steps, and by `a_gateway_hands_over_a_stage_that_is_still_being_made`.

**Seen:** `status` of a whole stage said "20 computed, 18 saved" for good. That test once waited in vain for the first saved chunk of a stage that was whole.

**Cause:** The answer gave the scheduler's last count, and a result can be made before the scheduler hears that its partials are saved.

**Fix:** A job with a result has all of its chunks saved, but for those that were skipped.

**Test:** That test, in `testing/system/tests/operator/stages.rs`, shows it only if the stage ends within one report. The script, which looked at eight stages, showed it before the fix and held after it.

**Cost:** None.
