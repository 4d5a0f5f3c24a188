# A gateway's late clock locked a user out

**Found by** the outside test of the core.

**Seen** Her daily renewal met a gateway whose clock was 400 days late, and she was refused from then on.

**Cause** The new certificate had expired already, and replaced the good one.

**Fix** A member keeps its certificate if the new one has expired by its own clock, and the renewal fails with that reason.

**Test** `operator/clocks.rs`, `a_gateway_whose_clock_is_late_spoils_no_certificate_and_hears_of_revocations`.

**Cost** None.
