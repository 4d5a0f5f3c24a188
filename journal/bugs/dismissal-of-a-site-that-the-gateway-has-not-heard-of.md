# `dismiss SITE` shut out its users, if the operator's gateway had not heard of the site

**Found by** `changes::a_dismissed_site_keeps_a_user_of_whom_the_others_had_not_heard`, once, when the first gateway was killed before it had started.

**Cause** Before the root signs, the operator's gateway asks the site's gateways for their users. It was down when the site joined, so it knew of none, asked nobody and warned of nothing.

**Fix** `dismiss` first hands that gateway the root's charter, if it lacks the site.

**Test** The same, which now stops the gateway before the site joins. It failed 1 of 3 runs without the fix, since the site's gateway may be heard first, and 0 of 200 with it.
