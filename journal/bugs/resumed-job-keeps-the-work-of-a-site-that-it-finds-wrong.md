# A resumed job kept the work of a site that it found wrong

**Found by** the second outside test of the core.

**Seen** A site that wrote nothing ran a job alone. After a cancel and a resume it was set aside, and the job exited 0 with 56 of 64 shots. A series did the same.

**Cause** Only the site's leader, in its memory, knew that the work had been released with nothing to compare it with.

**Fix** The log notes a site that computed alone, and passes that on with the work. A job fails if all of that site's hosts are set aside before any has been seen to compute rightly beside another site.
Work that a site did wrongly, and alone, still passes if the site is mended or gone before another can be compared with it.

**Test** `jobs/odd_sites.rs`, `a_resumed_job_fails_if_it_finds_the_site_wrong_whose_work_it_has_taken_over`.

**Cost** Sound work that a site did alone is given up too, if the whole site goes wrong before the job goes on. The log's record of a job has one more field.
