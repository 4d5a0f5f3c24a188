# A revoked user's stage stayed in the caches for ever

**Found by** an independent test of the guards.

**Seen** Its chunks outlasted `queue remove`.

**Cause** A site asked about the job in its owner's name, which the scheduler no longer answers.

**Fix** The gateway asks in its own name.

**Test** The same request clears the stage in `a_job_on_a_stage_outlasts_the_exporting_site`. No test in the project revokes its owner.

**Cost** None.
