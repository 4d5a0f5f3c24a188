# A cancelled stage without a chunk held up a dead gateway's dismissal

**Found by** an independent test of the reserves and renewals.

**Seen.** It took `--abandon-results`.

**Cause.** The fix that counts unfinished stages could not know what the gateway had.

**Fix.** A stopped stage that has saved nothing is not counted.

**Test.** `a_cancelled_stage_that_has_no_chunk_holds_up_no_dead_gateways_dismissal` in `operator/stages.rs`.

**Cost.** None.
