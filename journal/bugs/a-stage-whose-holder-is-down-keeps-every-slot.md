# A stage whose holder was down kept every slot

**Found by** an independent test of chains.

**Seen:** Another user's `echo` got no slot at the sound holder in 75 s.

**Cause:** A node kept its slot for as long as it could not hand its chunk to every holder.

**Fix:** It gives the chunk back after 10 s, and no chunk is fetched until the holders are in reach. The stage fails if one has been dismissed.

**Test:** `a_stage_that_waits_for_a_holder_leaves_the_slots_to_other_jobs` in `testing/system/tests/operator/stages.rs`.

**Cost:** One chunk a slot crosses the links again.
