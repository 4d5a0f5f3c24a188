# A site's secret made a user after all its hosts had joined

**Found by** the outside test of the operator's tools.

**Seen** A gateway was added by `invite`, and `init` was run again offline. With the new secret alone, a stranger became a user, and fetched and removed her result.

**Cause** The offline root did not know that the place was filled, so the secret had a ticket for it, of an earlier version. Its holder passed for the real gateway's predecessor, whose certificates last for one more lifetime.

**Fix** A retired gateway's certificates count only if the membership has its record or its pin. `invite` for a gateway signs the pins into the charter, so that a successor knows its predecessor at once.

**Test** `operator/keys.rs`, `a_secret_makes_nobody_through_a_place_that_an_invitation_has_filled`.

**Cost** Members of a gateway that was replaced before any other had heard from it must be invited again.
