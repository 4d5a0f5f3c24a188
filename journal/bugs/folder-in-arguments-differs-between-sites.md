# A folder in the arguments differed between sites

**Found by** the outside test of the known issues.

**Seen** One site had an older model in the folder that `dir=` named. The job exited 0 with a mix.

**Cause** Folders were passed over.

**Fix** Nodes [trace what kernels read](module-upgraded-in-mid-job-is-mixed.md). What they read in such a folder must be the same everywhere, unless it is an installation of software.

**Test** `data_that_a_job_points_to_is_the_same_at_every_site_and_software_is_each_sites_own` in `testing/system/tests/jobs/reads.rs`.

**Cost** See [the entry on modules](module-upgraded-in-mid-job-is-mixed.md).
