# `resume` forgot `--expect-chunks`

**Found by** an independent test of chains.

**Seen** A job that expected 8 chunks was done with 5.

**Cause** For files the number was not in the description.

**Fix** It is, and every listing is held to it.

**Test** `a_resumed_job_and_a_stage_are_held_to_what_was_asked`, in `testing/system/tests/jobs/chains/admission.rs`.

**Cost** Jobs of earlier releases lack the number.
