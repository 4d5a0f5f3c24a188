# A restart hid a wrong site's combined work

**Found by** the third outside test of the core.

**Seen** A site that wrote nothing computed alone, and was down while the others began. It came back and was set aside, and the job was done with 154 of 160 shots.

**Cause** A site counted as compared once any other had released work.

**Fix** The log keeps a warrant for each site: the best output that its released work is known to be as good as. If the site's leader has changed, or the work was taken over, and the warrant falls short of the reference, the job fails when one of the site's hosts is set aside.

**Test** `a_wrong_sites_early_work_is_remembered_when_it_comes_back_after_the_others`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** Availability: a job also fails if that work was rightly empty, and a host breaks later. Format: see [the reference in the log](power-cut-makes-empty-outputs-right.md).
