# A user was shut out when her site was dismissed

**Found by** `a_dismissed_sites_user_keeps_her_results_until_the_site_is_revoked`, which failed once under load.

**Seen:** Her `fetch` at another site failed just after the dismissal.

**Cause:** A dismissed site keeps the users that the root knows of as it signs. Her certificate was good everywhere at once, but her gateway's record of her had not yet reached the gateway from which the order was given. So she was shut out for good.

**Fix:** `dismiss SITE` first has its gateway ask that site's gateways for their records. It warns of any that does not answer within ten seconds.

**Test:** `a_dismissed_site_keeps_a_user_of_whom_the_others_had_not_heard` in `testing/system/tests/operator/changes.rs`. The first test runs with the others again.

**Cost:** To dismiss a site that is down takes ten seconds longer. The command has a new request, so the gateway from which it is given must run this build.
