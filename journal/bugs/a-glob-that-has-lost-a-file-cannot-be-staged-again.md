# A glob that had lost a file could not be staged again

**Found by** an independent test of chains.

**Seen** The refusal named an option that `stage` lacked.

**Cause** It had options of its own.

**Fix** `stage --name` takes `--accept-lost-files`.

**Test** `a_resumed_job_and_a_stage_are_held_to_what_was_asked`, in `testing/system/tests/jobs/chains/admission.rs`.

**Cost** None.
