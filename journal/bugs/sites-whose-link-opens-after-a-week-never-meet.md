# Sites whose link opened after a week never met

**Found by** the outside test of the operator's tools.

**Seen** All hosts had joined in time, but refused each other's expired tickets, even after `up` with new secrets.

**Cause** A gateway that had joined made no use of a new ticket for its own place.

**Fix** `up` certifies the gateway's key with the new ticket, and shows that and its record to the other gateways. Without a new secret nothing could tell it from the thief of an old one.

**Test** `operator/keys.rs`, `sites_that_first_meet_after_their_secrets_have_expired_do_so_with_new_ones`.

**Cost** `up` with a secret on a gateway that has joined waits a few seconds for gateways that do not answer. The link must be open when it is run.
