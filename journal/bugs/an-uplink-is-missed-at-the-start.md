# A site's uplink was missed at the start

**Found by** `an_uplink_is_found_through_a_gateway_that_could_carry_far_more`, which failed 1 of 180 runs on calm cores and 30 of 56 on busy ones.

**Seen.** A third of its labs started without the uplink, and far more on a busy machine. The job then had to show it, which it could not where the far sites' probes had collided.

**Cause.** A log of every tick showed three:

- The links ran together for 0.4 s, and a window that has been idle needs most of that to grow.
- Bytes that a stall had held up set a peak of 35 Mb/s on an uplink of 30, which the links then had to reach again.
- A link counted as full only if it saw the queue three quarters of the time. Two links fill and drain a shared queue by turns.

**Fix.** The links stay together until they reach their rates or a cap is found, for at most 3 s more. A peak must outlast a window. A link must see the queue two fifths of the time, and the shortfall must last 0.5 s in place of 0.2.

Labs that knew of an uplink as they started, on 32 cores at loads of 80 to 125. All builds but 0.5.0 were lightly optimised, and had [the kernel's arrival times](../links-that-stayed-slow.md).

| build | with an uplink | with none |
| --- | ---: | ---: |
| 0.5.0 | | 1 of 20 |
| the old finder | 2 of 16 | |
| with the longer run | 15 of 24 | |
| and lasting peaks, and any queue within 0.4 s | 28 of 32 | |
| and headroom judged over a span, not an instant | 24 of 24 | **9 of 20** |
| **a queue two fifths of the time, for 0.5 s** | 29 of 30 | 0 of 30 |

The last but one looked finished until labs without an uplink were counted: growing windows on a busy machine passed for one, and a false uplink bars detours.
Turns between sites were not built. A cap on the way out is assumed of the way in too, and turns would lengthen the start of 40 sites. So probes still collide, and an uplink that binds only on the way in is still left to the first traffic.

**Test.** `links_that_fall_short_stay_together…` and `a_burst_after_a_stall…` in the transport's `measure/tests`. The lab test is unchanged, and passed 300 of 300 runs, four at once, at loads of 80 to 290.
`links_that_fall_short_together…` now allows the finder 0.55 s in place of 0.25, and its opposite demands that 0.4 s are not enough.

**Cost.** Up to 3 s more of padding at a start, where links fall short together and no cap is found.
