# The first full output released a lone site's empty ones

**Found by** the review of the cross-check.

**Seen** One host of two wrote nothing, and the job was done with 0 or 1 of 6 rows.

**Cause** The site kept back the scheduler's leave to release empty outputs only while it awaited hosts, and the first full output ended that wait.

**Fix** The leave holds only while all the site's outputs are empty, and is not given while the site awaits hosts.

**Test** `a_lone_sites_outputs_wait_for_its_other_host`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** See [the fuller entry](one-host-that-writes-only-a-header-takes-a-lone-sites-job.partly.md).
