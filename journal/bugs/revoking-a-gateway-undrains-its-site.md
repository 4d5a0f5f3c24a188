# Revoking a gateway undrained its site

**Found by** an independent test of the operator's tools.

**Seen.** A site that had drained itself took work again once the gateway that had given the order was revoked.

**Cause.** All of a revoked gateway's orders were dropped.

**Fix.** A drain from before the revocation stands. Any later order of another gateway undoes it.

**Test.** `a_revoked_gateways_drain_stands_and_a_new_root_shuts_out_a_dismissed_sites_user`.

**Cost.** A drain by a gateway's thief needs `drain --undo` too.
