# A dismissed site's keys worked in a new site of its name

**Found by** the review of the fixes for saved results.

**Seen.** After `dismiss d`, a new site d was added. The old gateway invited a user with the name of one of the new site's, who then fetched and removed her result. Even without a new site, the old gateway could admit new users, and revoke those who were left.

**Cause.** So that [its users keep their results](dismissing-a-site-takes-its-users-results.md), `dismiss SITE` only retired the site's gateways. What they signed still counted, and the name could be listed again.

**Fix.** At the dismissal the charter takes over the site's members and revocations. Its gateways' records no longer count, and a certificate of that site is accepted only for a member whom the charter has. `init` and `invite` refuse the site's name until `revoke SITE` has been given. A gateway's key can still pose as one of the remaining users, since users' keys are not listed.

**Test.** `a_dismissed_sites_keys_admit_nobody_revoke_nobody_and_serve_no_later_site` in `testing/system/tests/operator/changes.rs`.

**Cost.** No format changes. The site is frozen as the gateway from which it is dismissed knows it: a user, or a revocation, of which that gateway has not heard does not count. Daemons of older builds do not apply the new rule.
