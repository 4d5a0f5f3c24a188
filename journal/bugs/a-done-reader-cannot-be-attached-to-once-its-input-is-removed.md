# A done reader could not be attached to once its input was removed

**Found by** an independent test of chains.

**Seen** The retry said that there was no such job.

**Cause** The input was looked up before the reader's own id.

**Fix** A retry takes the links of the job that has its id, unless an input's id has passed to another job.

**Test** `a_resumed_job_and_a_stage_are_held_to_what_was_asked`, in `testing/system/tests/jobs/chains/admission.rs`.

**Cost** A job with `--crop` or `--costs` is still refused, since those are worked out from its input.
