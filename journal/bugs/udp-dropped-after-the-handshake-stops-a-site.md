# A firewall that dropped UDP after the handshake stopped a site

**Found by** the outside test of the known issues.

**Seen** The first 30 packets of each UDP flow passed. The site was cut off, although TCP was open.

**Cause** Every new session moved to QUIC and died there. Nothing remembered that.

**Fix** If QUIC ends two sessions in a row within a minute each, and TCP reaches the same process at once, both ends stay on TCP for 30 s, and four times as long after each further failure, up to an hour.

**Test** `jobs_run_over_tcp_behind_a_firewall_that_drops_udp_after_the_handshake` in `testing/system/tests/operator/links.rs`, and the unit test in `overlay/udp_trouble.rs`.

**Cost** Each further try of QUIC interrupts that session for a few seconds. A link that fails briefly twice in a row may spend 30 s on TCP. Throttled UDP is not noticed.
