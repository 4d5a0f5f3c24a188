# `stage` refused by day a holder that opens at night

**Found by** an independent test of the operator's tools.

**Seen.** Exit 2, although that site had nothing to compute.

**Cause.** The fix that passes over a site which bars the user went by the rules of that minute.

**Fix.** A site may hold a stage if it has a rule for the user at any time. Those that are open now come first.

**Test.** `a_stage_is_made_by_day_at_a_holder_that_opens_at_night`.

**Cost.** A site's reports carry its rules that have hours.
