# A quick and wrong site took every chunk before the other began

**Found by** the system tests.

**Seen** Now and then, a job at two sites was done with the stubs of one.

**Cause** A site was awaited only while it had chunks, and the plan moved them all to the quick one.

**Fix** A site that was given chunks and lost them before it began computes one of the quick site's, if it has an idle slot and the files can reach it
within seconds.

**Test** `a_site_that_takes_every_chunk_before_the_other_begins_is_still_compared`, in `testing/simulator/src/slots/cross_check.rs`.
`a_quick_and_wrong_site_is_outvoted_or_else_fails_the_job_for_good`, in `testing/system/tests/jobs/odd_sites.rs`, runs again.

**Cost** Speed: a job of chunks under a second that one site finishes alone waits for one chunk at the others.
