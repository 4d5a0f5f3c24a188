# The 257th path was not compared

**Found by** the outside test of the known issues.

**Seen** A model that came after 300 other paths differed at one site unnoticed.

**Cause** The search for files stopped at 256 words.

**Fix** Nodes [trace what kernels read](module-upgraded-in-mid-job-is-mixed.md). Paths have no such bound.

**Test** `data_that_a_job_points_to_is_the_same_at_every_site_and_software_is_each_sites_own` in `testing/system/tests/jobs/reads.rs`.

**Cost** See [the entry on modules](module-upgraded-in-mid-job-is-mixed.md).
