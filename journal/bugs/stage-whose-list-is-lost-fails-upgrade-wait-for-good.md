# A stage whose list was lost failed `upgrade wait` for good

**Found by** an independent test of the operator's tools.

**Seen.** Nor could its holders' gateways be dismissed, and no message named the stage.

**Cause.** The count of all stages failed with the first whose receipts could not be read.

**Fix.** A stage whose receipts no replica has is left out, and is reported like any lost file. Any other failure names its stage.

**Test.** `a_stage_whose_list_of_chunks_is_lost_holds_up_no_recovery`.

**Cost.** None.
