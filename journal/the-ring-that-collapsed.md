# The ring that collapsed, and TCP first

**The problem.** On `ring.toml`, with no fault, most nights took over 1.3 floors and some over 6. The simulator, whose links are
fluids, gave 1.07. Gateways also used twice the processor that they had before QUIC.

Times are from one 32-core machine, at shrink 20 and thin 10, with two labs side by side unless it says three. Every result was checked.

## What starved tarn

Each gateway logged every tick of every link, and the survey's site logged which links it took for closed. At 93416b2c, three labs at a time:

| run | ratio | what the trace showed |
| --- | --- | --- |
| 1 | 1.25 | vale to upland, 500 Mb/s, carried 280. A false uplink at vale barred detours. |
| 2 | 1.42 | A false uplink at weir. The plan cut tarn's share, so nothing waited and nothing warned. Upland to tarn was 19% used. |
| 3 | 1.55 | On a starved machine, links of 1,000 Mb/s were estimated at 600. |
| 4 | over 1.9, stopped | vale to upland was estimated at 42 to 300. Uploads timed out, and 1.1 GB was sent twice. |
| one gateway a site | 1.27 | The same low estimate, so the pairs' sharing was not the cause. |
| TCP only | 1.35 | vale to upland stayed at 240 to 310, and tarn to upland fell to 69 of 200. |

So there were three causes, and each fed itself.

1. **Any delay lowered the estimate.** The window shrank at 3 ms of queue. QUIC's round trips are timed in user space, so late wake-ups
   looked like that, and so did partials on the thin way back. What the shrunken window delivered became the capacity. Sources feed a relay at
   its estimate, so the link was never again offered enough to disprove it.
2. **A false uplink was for ever.** Two links that dipped for one tick made one. The plan then kept below it, and only more traffic could disprove it.
3. **Over TCP,** lanes that the kernel was merely pacing counted as blocked, and their number was sized for a link without loss.

A night of 6 floors was not caught in a trace. Control frames shared the link's pace, which could fall to 0.5 Mb/s, below what reports
need. That fits the idle links and the timeouts that were seen, but it is a guess. They no longer share it.

## What replaced it

- **TCP carries control always, and bulk wherever it can.** The kernel times its round trips, however late a process is woken. QUIC is one more
  connection for bulk, and keeps it only while it delivers more than TCP did. So a firewall that drops UDP cannot silence a neighbour.
- **A rate in place of a window.** It falls only while bytes wait *and* a queue of 8 ms stands. A sender that is short of bytes lowers nothing.
  A competitor is a queue that stays when the rate has been halved, which needs no trials. Headroom is three lines, where it was a module. `measure/` went from 76 constants to 51.
- **An uplink must be felt for 200 ms,** and is forgotten after five seconds of use in which it slowed no link. Whether one gateway's own limit explains it
  is decided when it is reported. That limit is often measured after the probes, which is why a test used to try five times.
- **A far link's queue may be longer** by a quarter of the time that news of it takes: 1.100 and 1.134 with it, 1.131 and 1.157 without.
- **Reports follow bulk, not bytes.** They had counted themselves as traffic. Acknowledgements are repeated every 20 s, not 2, and heartbeats come every 300 ms, not 200.

| on builds shortly before this one | 93416b2c | now |
| --- | --- | --- |
| `ring` | 1.25 to over 1.9 | 1.100, 1.130, 1.134, 1.176; the last three on a machine that was short of cores |
| `night` | 1.057 | 1.061, 1.061 |
| its gateways' core-seconds | 486 | 345, and 320 with two threads in place of four |
| its surveys crossed | 1.376 | 1.36 |
| `lossy --mtu 1500 --tcp cubic` | | 1.090, 1.088 |
| `uplinks` | | 1.053, 1.059 |
| idle, six sites | 800 kB/s as reported | 141, 143 |

Half of what is still sent at rest is heartbeats, and half is between the scheduler and the sites.

## What went wrong on the way

- **A competitor that takes whatever is given up** held the queue just at the target, and Gridspan fell to 1% of the link, as [before](sharing-a-link.md). A queue now counts as drained only at three quarters of the target.
- **Resting after loss** froze a wrong rate for seconds after a link fell. It is gone.
- **Loss learnt from our own overflow** raised the allowance for loss, until 78% was lost on a small buffer. It is learnt only below the last full rate, or behind a short queue.
- **The kernel's smoothed round trip** shows a queue long after it has gone on a thin link, and a delayed acknowledgement looks like one. Links of 30 Mb/s swung down to 10,
  and one of 50 was measured at 2. The smoothing is undone, and one packet's wait is excused.
- **At 4 Mb/s, TCP's jumbo packets** filled a buffer that holds four, and replicas lost their leader. Such links go to QUIC. Letting the lanes finish at half the pace failed:
  each half fed on the other's low rate. Their frames are now given up, and sent again. A first burst into a link that had fallen while idle
  still cost the leader in two runs of four, so the lanes are slowed as soon as the delay jumps.
- **Headroom for other people's TCP** cut a clean link of 20 Mb/s to 2, since on a path of 4 ms all jitter counts. It now stops at 72% of the link's best.

## Why it was taken out again

All of the above is commit cd56c4ee, and only its uplink finder is still in the product. The figures above are from builds on the way to it.
The commit itself took 1.25, 1.30 and 1.41 floors on `ring`, on a contended host, and one more run gave no result.

Then the full-size night ran on it, on 73 separate machines with packets of 60,000 bytes. Luanda's five links allow 9.4 chunks a second.

| | luanda's links in use | its chunks a second | the night's forecast |
| --- | --- | --- | --- |
| cd56c4ee, the first six minutes | about 45% | 3 | 1,481 s |
| the same, with UDP then blocked | about 70% | 5.5 | 1,464 s |
| the earlier transport, on the same machines | all full | about 9 | 1,395 s; [it took 1,396.9](measurements-of-0.3-and-0.4.md#the-latest-full-size-runs) |

The first run was stopped after eleven minutes. `ss` showed lanes of healthy links, one of 1,000 Mb/s among them, held to 2.7 kB/s, which is the pace
for a link that has been judged thin and moved to QUIC. At that pace the kernel takes 22 s to release one packet, and a later, higher limit does not
bring it forward. Blocking UDP ruled that move out, and the links still swung. The cut on a jump in delay is the next suspect: it was not isolated.

The wrong guess was that one machine's lab would show such things. Its links have no jitter, and those between machines have tens of milliseconds.
Both rules were added late, to pass one test at 4 Mb/s. The main job outranks `ring`, so QUIC and the window are back, and with them the first and third
causes above. Next to try: the rate controller over QUIC alone, and on separate machines before anything else.
