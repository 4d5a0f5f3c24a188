# `doctor` failed for a dismissed site's store host

**Found by** an independent test of the operator's tools.

**Seen.** It said to start the host.

**Cause.** It expected every store host that had not been revoked.

**Fix.** It passes over those of a site with no replica.

**Test.** `a_site_is_not_dismissed_with_a_stages_last_sound_copy`.

**Cost.** None.
