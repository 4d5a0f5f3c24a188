# A cancel lost finished chunks if the site's leader died just then

**Found by** a test of `resume` that failed now and then.

**Seen** `status` had shown chunks as computed, and the cancelled job kept none of them.

**Cause** The new leader was never sent the stopped job's description, and the salvage did not wait for it.

**Fix** A site with unsaved chunks is awaited through a change of leader, and the new leader is told of the job.

**Test** `a_cancel_keeps_…` in `testing/simulator/src/slots/kept_work.rs`, which kept 0 of 3 without the fix, and in `testing/system/tests/jobs/kept_work.rs`.

**Cost** If such a site is lost for good, `resume` waits 9 s for it, and not 3 s.
