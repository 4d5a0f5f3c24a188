# A resumed job that waits failed on its mended survey

**Found by** an independent test of chains.

**Seen** It said that its input had changed.

**Cause** `resume` did not list the files of a job that waits for its model.

**Fix** It does.

**Test** `a_resumed_job_and_a_stage_are_held_to_what_was_asked`, in `testing/system/tests/jobs/chains/admission.rs`.

**Cost** None.
