# A dismissed gateway's key made a user who outlasted its revocation

**Found by** the outside test of the operator's tools.

**Seen** Whoever found the key made himself a user, and renewed once. Revoking the gateway then did not shut him out.

**Cause** A renewal dropped every retired gateway from the certificate's sponsors.

**Fix** Sponsors are kept. Only a node is freed of one, if it has been connected to the renewing gateway since before the retirement.

**Test** `operator/keys.rs`, `whatever_a_dismissed_gateways_key_makes_ends_with_its_revocation_although_it_has_renewed`.

**Cost** Revoking a dismissed gateway now also ends the users that it had only renewed, as the guide said, and the nodes that were down when it left.
