# Dismissing a gateway voided its invitations without a word

**Found by** an independent test of the operator's tools.

**Seen.** `dismiss` said that what it had issued stays valid, and the next allocation could not join.

**Cause.** The message was wrong. Invitations must end, or a key that was not destroyed could make new ones for ever.

**Fix.** `dismiss`, `join` and the guide say so.

**Test.** None in the project: the script that showed it was run again.

**Cost.** None.
