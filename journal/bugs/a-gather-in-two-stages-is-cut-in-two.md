# A gather in two stages was cut in two

**Found by** an independent test of chains.

**Seen** One cdp was two chunks.

**Cause** A divided stage was listed without its keys.

**Fix** Its keys are read if the job has another input.

**Test** `every_kind_of_input_gets_the_verdict_of_its_files`, in `testing/system/tests/jobs/chains/admission.rs`.

**Cost** A holder reads such a stage once as the job is submitted. Not measured.
