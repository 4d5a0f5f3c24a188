# A path in the software was taken for the host's

**Found by** the outside test of data and reuse.

**Seen** `{software}/bin/cksum` failed a job because the hosts' `/bin/cksum` differed.

**Cause** A word ended at the brace.

**Fix** Nodes [trace what kernels read](module-upgraded-in-mid-job-is-mixed.md). Nothing else is compared.

**Test** `data_that_a_job_points_to_is_the_same_at_every_site_and_software_is_each_sites_own` in `testing/system/tests/jobs/reads.rs`.

**Cost** See [the entry on modules](module-upgraded-in-mid-job-is-mixed.md).
