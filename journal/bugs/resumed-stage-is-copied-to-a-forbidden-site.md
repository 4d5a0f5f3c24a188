# A resumed stage was copied to a forbidden site

**Found by** an independent test of the guards.

**Seen** `resume` sent the survey to a holder that its export had since excluded.

**Cause** It lacked the checks of a new job.

**Fix** Both pass `Divisible::obey`, which also checks the holders.

**Test** `a_resumed_job_keeps_outputs_only_by_its_exports_present_rules`, in `testing/system/tests/jobs/chains/stages.rs`.

**Cost** None.
