# `resume` overlooked a changed input after a repair

**Found by** an independent test of chains.

**Seen** It exited with 0, and `status` showed 4 chunks for 12.

**Cause** The survey stayed the subset that had been lost.

**Fix** A repair that ends restores the whole survey and its digest.

**Test** `a_repaired_job_is_still_a_job_on_all_its_input`, in `testing/system/tests/jobs/chains/repairs.rs`.

**Cost** `resume` refuses a job that release 0.5 has repaired, since its digest is gone.
