# A site that was found odd late voided all work

**Found by** the outside test of the known issues.

**Seen** A site's outputs turned empty in mid-job. The job failed, and could not be resumed.

**Cause** Those outputs were combined while the site was being checked.

**Fix** They are withheld, and computed again elsewhere.

**Test** `a_site_that_comes_to_skip_its_work_in_mid_job_is_dropped_and_the_job_finishes`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** See [the fuller entry](a-site-that-passed-one-check-may-then-write-nothing.md).
