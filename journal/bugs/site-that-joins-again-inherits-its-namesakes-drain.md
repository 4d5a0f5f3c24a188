# A new site inherited its namesake's drain

**Found by** an independent test of the stores.

**Seen.** A site drained itself, and was dismissed and revoked. A later site of that name got no work.

**Cause.** The fix that keeps a drain when its gateway is revoked did not ask whether the whole site had gone.

**Fix.** The orders of a site that was both dismissed and revoked do not count.

**Test.** `a_site_does_not_inherit_the_drain_of_a_dismissed_namesake`.

**Cost.** None.
