# `stage` chose a holder whose policy barred its user

**Found by** an independent test of the operator's tools.

**Seen.** The command waited for ever.

**Cause.** Holders were chosen without a look at policies or drains.

**Fix.** Such sites are passed over.

**Test.** `a_stage_passes_over_a_site_whose_policy_bars_its_user`.

**Cost.** None.
