# A job file refused the guide's `accept_lost_files`

**Found by** an independent test of the guides' examples.

**Seen** Exit code 2.

**Cause** Its keys have hyphens.

**Fix** It takes both spellings of this one.

**Test** `a_resumed_job_and_a_stage_are_held_to_what_was_asked`, in `testing/system/tests/jobs/chains/admission.rs`.

**Cost** None.
