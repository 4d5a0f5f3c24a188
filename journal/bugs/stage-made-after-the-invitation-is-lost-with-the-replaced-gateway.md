# A stage that was made after an invitation was lost with the replaced gateway

**Found by** an independent test of the stores.

**Seen.** A gateway's successor was invited, a user made a stage of one copy at its site, and the successor joined. The stage was gone, and no command had said a word.

**Cause.** `invite` counted the stages once, and its invitation serves for a day.

**Fix.** `invite` notes in the charter that the gateway expects a successor until then, and counts again. Meanwhile a stage of one copy goes to the site's other gateways, or fails with the reason if there are none. To mark the gateway as leaving was the other way, but an invitation that nobody uses would have left every stage there a copy short for good.

A gateway that has not yet heard of the note, being cut off, can still take such a stage. `revoke` asks nothing about stages, since a stolen key cannot wait: `up` now advises `invite` for a gateway that only moves.

**Test.** `a_gateway_whose_successor_is_invited_takes_no_only_copy`.

**Cost.** One more signed charter and count for such an invitation.
