# A gateway that was away left its site's cache full of a stage

**Found by** an independent test of operators' steps.

**Seen:** After each of two gateways had been down for 40 s, an intermediate job found no room.

**Cause:** The fix that makes lost copies again never dropped those that turned out to be spare.

**Fix:** The site's leader removes a second copy, once it has read the first.

**Test:** `copies_of_a_stage_that_stood_in_for_a_gateways_are_dropped_when_it_is_back` in `testing/system/tests/operator/stages.rs`.

**Cost:** One read for each spare copy.
