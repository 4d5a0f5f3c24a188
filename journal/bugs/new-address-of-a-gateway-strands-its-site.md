# A gateway's new address stranded its site

**Found by** the outside test of the operator's tools.

**Seen** The site's replica and nodes never heard of it, and `up` with the new secret did not help the replica.

**Cause** `up` stopped the gateway before it had passed the charter on, and only gateways read a secret's charter.

**Fix** `up` tells the running gateway first, and also restarts one that has heard from elsewhere. Every role reads the secret's charter, and a replica that has lost a gateway reads its home again.

**Test** `operator/keys.rs`, `a_replica_follows_its_gateway_to_a_new_address_also_if_it_was_down`.

**Cost** `up` takes 2 s longer for a new address. A user whose home has only old addresses must copy `membership.toml`.
