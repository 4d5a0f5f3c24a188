# A resumed reader used the outputs from before a resume

**Found by** an independent test of chains.

**Seen** A kept job was all new, and its reader all old.

**Cause** A failed repair left the kept job to be resumed on other input, and the reader never looked it up again.

**Fix** A job that has been kept is never resumed, since a failed repair restores it. `resume` also looks up every kept input again.

**Test** `a_repair_that_fails_leaves_its_job_as_it_was`, in `testing/system/tests/jobs/chains/repairs.rs`.

**Cost** To have outputs of the changed input, the user runs both jobs anew.
