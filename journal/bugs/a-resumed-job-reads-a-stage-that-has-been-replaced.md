# A resumed job read a stage that had been replaced

**Found by** an independent test of chains.

**Seen** Its result was that of the removed stage.

**Cause** `resume` listed the receipts that the job remembered.

**Fix** It looks up every kept input, and refuses one that has been removed. It calls a done job stale if an input has been made again.

**Test** `a_resumed_job_and_a_stage_are_held_to_what_was_asked`, in `testing/system/tests/jobs/chains/admission.rs`.

**Cost** One request for each input.
