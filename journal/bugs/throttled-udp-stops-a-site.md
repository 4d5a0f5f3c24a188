# A firewall that throttles UDP stopped a site

**How it showed.** With UDP limited to 100 kB/s at one site's gateways, a copy of 20 MB had not ended after 70 s, although TCP was open.

**Cause.** A session left QUIC only if QUIC died. Throttled, it lived.

**Fix.** Over 5% of loss behind no queue, for two seconds, starts a trial: the session's idle TCP connection must deliver four times as much, and at least 512 KiB, in about a second
(`measure/throttle.rs`). Then the session begins again over TCP, and QUIC rests for 8 minutes, and longer each time. Loss alone would not do, since on a link that loses everybody's packets TCP is worse.

**Test.** `a_site_whose_firewall_throttles_udp_sends_its_bulk_over_tcp`, which copies 60 MB. It took 14 s with its lab's start.

**Cost.** The change of session may cost an election. A throttle that causes less loss is taken for a slow link.
