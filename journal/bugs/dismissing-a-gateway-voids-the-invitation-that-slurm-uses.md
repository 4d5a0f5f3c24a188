# Dismissing a gateway voided its invitations without a word

**Found by** an independent test of the operator's tools.

**Seen.** `dismiss` said that what it had issued stays valid, and the next allocation could not join.

**Cause.** The message was wrong. Invitations must end, or a key that was not destroyed could make new ones for ever.

**Fix.** `dismiss`, `join` and the guide say so.

**Test.** `a_cancelled_stage_that_has_no_chunk_holds_up_no_dead_gateways_dismissal` in `operator/stages.rs` demands the words of `dismiss`.

**Cost.** None.
