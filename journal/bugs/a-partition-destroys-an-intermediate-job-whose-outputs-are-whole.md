# A partition destroyed an intermediate job whose outputs were whole

**Found by** an independent test of chains.

**Seen** Its repair failed for a replaced model, and the job stayed failed after the site was back.

**Cause** A repair gave up the ending before it had succeeded.

**Fix** A repair that fails restores the job, and fails only the readers that still miss an output.

**Test** `a_repair_that_fails_leaves_its_job_as_it_was`, in `testing/system/tests/jobs/chains/repairs.rs`.

**Cost** Such a reader fails 15 s later than it did.
