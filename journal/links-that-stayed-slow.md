# Links that stayed slow

**The problem.** On loaded machines, links stayed far below their rates for minutes, and jobs stalled. It was seen twice in the audit,
once in a lab test and [once by hand](attacking-tiles-chains-and-leases.md). Those logs are gone, so that they had the cause below is inferred.

## The cause

**A wrong guess** was that partitions and restarts left some state behind. In virtual time the old controller recovers from 200 random histories of faults, once its hosts run freely.
It failed only *while* gateways waited for cores, and that needs no fault. With a lab squeezed onto a fraction of two cores, a link of 30 Mb/s and 4 ms
showed queues of 50 to 400 ms, lost nothing, and carried 0.1 Mb/s with a window of 5 kB for as long as it was watched. Five things held it there:

1. **A late process looked like a queue.** Packets were timed when they were read. The window settles where at most 12 ms of queue stand, so any longer delay that it cannot drain takes it down to two packets.
2. **A late sender lost its turn.** It could make up for 4 ms of its pace, however long it had waited.
3. **The window grew only while over half of it was delivered.** A sender that got less out of its pace kept its window for ever, with no queue and no loss.
4. **The ceiling for short, lossy links** is cut when the delay rises by a millisecond. Overflowing bursts made a link seem lossy, and the pace then stayed at 60% of the best rate known.
5. **Nothing retried the link.** Plans keep to the estimate, and probes came every 120 s while a job ran.

## Options

| option | outcome |
| --- | --- |
| A floor that only loss lowers, as in Compound TCP | Not built. It fills the buffer of a link that has really fallen, which costs elections. |
| Count more of the process's own lateness as noise | Not built. It cannot see the far end, and would hide a real queue just as long. |
| **Take arrival times from the kernel,** and have each answer say how long its stamp waited | Kept (`quic/stamps.rs`). The same trace then showed a queue of 2 ms, and a wait of 200 to 2,000. |
| Pace by the window and the way there alone | Failed: 872 of 1,000 Mb/s behind a queue of 150 ms on the way back. |
| Allow for the longest wait of late | Not built. One stall would be followed by a burst. The wait that 3 of the last 16 wakings reached is used. |

The kernel's times do not help where the path itself stands still, as a virtual machine does. A queue that senders fill and drain changes smoothly, so delay that jumps up and straight down again now counts as noise.

## What each change gains

In virtual time, packet by packet: the part of a link of 600 Mb/s and 10 ms that two pairs of gateways get. Either they or the path stand still for up to 100 ms at a time,
with only an instant in between. The buffer holds 50 ms, so nobody could fill the link.

| | gateways stand still | the path does | elsewhere |
| --- | --- | --- | --- |
| none of the changes | under 0.01 | 0.02 | |
| **all** | **0.57** | **0.61** | 3 to 9% of the packets are lost meanwhile |
| without the kernel's times | under 0.01 | 0.61 | |
| without jitter as noise | 0.53 | 0.02 | |
| without longer bursts | 0.31 | 0.61 | after waits of 400 ms had ended, a long link lost nearly half of its packets for 3 s |
| without growth of an unused window | 0.57 | 0.61 | a sender that cannot see the wait stays at 0.2 of 100 Mb/s |
| with the ceiling left on | 0.57 | 0.62 | a link with 1% loss that rises from 1 to 1,000 Mb/s is at 111 after 20 s |

## On real processes

A model of 20 MB crosses a link that rises from 1 to 30 Mb/s, which allows 5.3 s. Each gateway is stopped by signals for up to 200 ms at a time, and runs for 10 ms in between.
Old and new ran side by side, at opt-level 1, on a machine at a load of about 60. Seconds from the rise, two runs each:

| | before | after |
| --- | --- | --- |
| QUIC | **not there after 92, twice** | 23, 32 |
| UDP blocked | 19, 17 | 23, 20 |

So TCP, whose round trips the kernel times, never had the stall. It may have become a little slower under such starvation.

Nights at `--shrink 20 --thin 50 --scale 10 --hosts 1 --cache-mib 0 --seed 1`, in floors. One run each, side by side, at loads of 60 to 260:

| | before | after |
| --- | --- | --- |
| `ring` | 1.133 | 1.122 |
| `night --gateway-mbit 200` | 1.112 | 1.100 |
| `lossy --mtu 1500 --tcp cubic` | 1.491 | 1.182 |
| `uplinks` | 1.397 | 1.179 |

Fast links lose nothing: 1 GB from site to site went at 3.0 to 5.3 Gb/s with either build, in nine jobs each, alternately, on eight crowded cores.

**Not tried on separate machines,** whose jitter [undid an earlier rewrite](the-ring-that-collapsed.md).

## Two false verdicts

The league showed both.

- **A slow cable** was one under a fixed 248 Mb/s. It must now also carry under a third of the median of the best pings to the site's hosts, and so must both ends' interfaces meanwhile.
  The median, and not the best, because one neighbour may be on the gateway's own machine. The night above with cables of 200 Mb/s logged two accusations before, and none after.
- **Throttled UDP** was heavy loss behind less than 30 ms of queue. A firewall's limit builds none at all, so 5 ms that stand for most of a second now rule it out.
  That rests on a unit test: the false verdict did not recur in these nights, with either build.
