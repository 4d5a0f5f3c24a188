# A dismissal destroyed a stage that was being made

**Found by** an independent test of the operator's tools.

**Seen.** `dismiss` of a gateway returned at once, and the stage then failed for the chunks that it had saved there.

**Cause.** Only finished stages were counted, since only they have a list of their chunks.

**Fix.** For an unfinished stage the gateways list what they have, and those that stay copy it. A chunk is not confirmed on a gateway whose dismissal has begun meanwhile.

**Test.** `a_gateway_hands_over_a_stage_that_is_still_being_made`.

**Cost.** A dead gateway with part of an unfinished stage that no other site holds takes `--abandon-results`.
