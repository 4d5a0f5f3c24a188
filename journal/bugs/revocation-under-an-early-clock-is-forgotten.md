# A revocation under an early clock was forgotten

**Found by** the outside test of the core.

**Seen** With the gateway's clock 400 days ahead, `revoke` exited 0. No other site took the record, and the gateway dropped it at its next start.

**Cause** [The same bound](gateway-with-a-late-clock-serves-a-revoked-user.md), met from the other side.

**Fix** As there.

**Test** `operator/clocks.rs`, `a_revocation_under_an_early_clock_reaches_the_other_sites`.

**Cost** As there.
