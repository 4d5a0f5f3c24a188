# A waiting stage was copied after its export had forbidden that

**Found by** an independent test of the guards.

**Seen.** The stage had been accepted before `keep = false`, or before its holder was dropped from `sites`. It was made all the same.

**Cause.** A read did not say that its bytes would be kept, or at which sites.

**Fix.** It says both, so the export's host refuses it.

**Test.** `a_withdrawal_reaches_stages_caches_and_jobs_that_have_been_accepted`.

**Cost.** None.
