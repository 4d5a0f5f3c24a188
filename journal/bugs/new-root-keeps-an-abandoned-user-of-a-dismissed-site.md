# A new root kept an abandoned user of a dismissed site

**Found by** an independent test of the operator's tools.

**Seen.** `init --new-root --abandon-members` named her as shut out, and she ran a job afterwards.

**Cause.** Such users are revoked by their gateway's record, and a dismissed site's records have no say.

**Fix.** The new root's charter revokes them itself.

**Test.** `a_revoked_gateways_drain_stands_and_a_new_root_shuts_out_a_dismissed_sites_user`.

**Cost.** None.
