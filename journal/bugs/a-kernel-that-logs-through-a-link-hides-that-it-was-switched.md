# A kernel that wrote through a link hid that it was switched

**Found by** the outside test of the operator's tools.

**Seen** Kernels entered `project/current` and left a log there. The link was switched, and the job exited with 0 and outputs of two models.

**Cause** Every folder above a new file counts as filled by the job, and so did the link. Its change was then taken for the job's own.

**Fix** Filling explains no change of where a link leads.

**Test** `a_link_that_is_switched_fails_the_job_although_its_kernels_write_through_it` in `testing/system/tests/jobs/reads.rs`.

**Cost** None.
