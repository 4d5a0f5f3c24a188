# `stage` ignored a job file's `expect-chunks`

**Found by** an independent test of chains.

**Seen** A snapshot had 5 chunks of 8.

**Cause** Only the input and the split were taken.

**Fix** A snapshot keeps to `expect-chunks`, `accept-lost-files` and `sites`.

**Test** `a_resumed_job_and_a_stage_are_held_to_what_was_asked`, in `testing/system/tests/jobs/chains/admission.rs`.

**Cost** A file that names one site needs `--copies 1` or `--sites`.
