# The first outputs of a site that was found wrong stayed in the result

**Found by** the second review of the cross-check, and `make test` on a busy machine.

**Seen** A site that wrote only a header was set aside, and the job exited 0 with 6 of 8 rows, in 17 of 21 runs at a high load.

**Cause** A host's first chunk also starts a sandbox, so it took long enough to count as ordinary, and was released.

**Fix** A host's first output is not ordinary by its time alone if it is shorter than the reference, or if the host's next ones are quick, unless it took three quarters of the usual time.

**Test** `jobs/odd_sites.rs`, `a_quick_and_wrong_site_is_outvoted_or_else_fails_the_job_for_good`, which showed it only at a high load.

**Cost** Such a first output waits for its host's next ordinary one, or for a check.
