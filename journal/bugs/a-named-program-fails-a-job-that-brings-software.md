# A site's own compiler failed a job that brought software

**Found by** the outside test of data and reuse.

**Seen** With `--software`, `-x CC=PATH` failed the job if the sites' compilers differed.

**Cause** Such a program was filed among the data.

**Fix** A program is never data: it must only stay unchanged at its site.

**Test** `data_that_a_job_points_to_is_the_same_at_every_site_and_software_is_each_sites_own` in `testing/system/tests/jobs/reads.rs`.

**Cost** None.
