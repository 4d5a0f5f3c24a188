# Uploads wait their turn

**The problem.** [On 12,000 nodes](the-fourth-table-at-full-size.md) the league computed everything, and then stood at 96% saved. Uploads of 4 to 9 MB timed out and were sent to other replicas.
69 GB of partials left the sites for a result of 0.4 GB, and the log hosts took in 54 of them beside idle store hosts.

## The causes

These come from reading the code. Only the first was reproduced.

1. **A queue that serves the oldest first, with a deadline on each place in it.** The fabric sends a flow's streams one after another, so that each finishes. A site began all its uploads at once, and the gateway, the replica and the node each gave up after 60 s without a byte.
   Once the backlog takes over a minute, an upload is near its deadline when its turn comes. It is killed with part of its bytes sent, and goes to the back of another replica's queue.
   The node's connection had a fourth deadline, in the kernel: `TCP_USER_TIMEOUT` also ends a connection whose window stays shut.
2. **An idle site sends everything again.** After a minute without work, a site sends each partial that it has delivered to a second replica, so that it may leave. The league's last half percent took 190 s, so nearly all sites did that at once, at the rank of the job's last first copies.
3. **A fragment outranked a sum.** One chunk's output had 4.108 MB, which is just under the 4 MiB from which a partial ranks with chunks. So single chunks were urgent, and starved the larger partials.
4. **A gateway asked a far replica for a store host only from 32 MiB on.** And the result was too small to be spread, so its tiles lay on the log host, which read the partials back from the store hosts.

## The options

| | |
| --- | --- |
| Longer deadlines | Any is too short for some backlog |
| Heartbeats from a stream that waits | They would travel in the same stream, behind its bytes |
| Only remove the deadlines | Thousands of waiting uploads would each hold a connection, a buffer, an encoded partial on its node and a file at the replica |
| A queue in the site's state machine | A waiting partial could still be combined, which is better. But the leader does not carry the bytes, and would learn of a free place a message later. Not built |
| A fixed number at once | Four partials of 100 kB at 270 ms would use 1% of a gigabit |
| **No deadline, and a window of bytes at each gateway** | Chosen. It has 2 s of the site's links or 32 MiB, and 4 to 512 uploads, for each replica and priority |

An upload now ends only when the fabric loses its replica, when its node fails, or when the leader hears that the replica is sick. Copies of partials, slices and tiles between replicas lost their deadlines too.
Previews and the keeping of a stopped job's work still have them, since nothing else gives up on a sick source there. An idle site's second copies go in the background.

One site sends 30 partials of 4.4 MB over 4 Mb/s, which takes the wire 264 s. Each figure is one run on a loaded machine.

| | before | after |
| --- | ---: | ---: |
| seconds until saved | 322 | **286** |
| uploads that failed | 49 | **0** |
| MB on the link, for 132 of partials | 159 | **141** |

With 60 partials on 10 Mb/s the old build had 52 failures, and took 231 s for 211. **I expected a standstill, and did not get one:** most uploads died before any of their bytes had left.
So the deadlines alone may not explain the league, which also had causes 2 and 3. With 50 jobs of one partial each nothing failed, because jobs were admitted only as fast as they ended.

**The price.** A node keeps a partial in memory for as long as a frozen gateway holds its connection open. Asking for a store host costs an upload one round trip, even if the job is not spread.

## Off the log host

A gateway now asks for a store host from 2 MiB on, wherever the replica is. A job with 1,024 chunks or more is spread from its start if its result has 256 MiB, where others need 4 GiB. Its partials add up to 6 results in the night and to 80 in the league.
Moving the tiles once the partials pass a size would need no guess. But a short job passes it in its last seconds, and would begin its tiles again just then.
The simulated ratios moved by 0.005 at most, but the simulator does not charge for reading a partial on another store host.

So it was timed on 32 quiet cores: the six sites with `--thin 20 --gateways 3`, 1,250 chunks and a result of 0.4 GB. Narrow boxes are the league's, of 4 MB, and wide ones have 22 MB.
One build ran the three ways in turn, three times, and every result was right. The ways were environment variables, and were not merged.

| | seconds of the save: narrow | wide | what the log hosts received: narrow; wide |
| --- | --- | --- | --- |
| not spread | 2.3, 2.0, 1.7 | 4.9, 4.4, 3.1 | 2.2 GB; 3.9 GB |
| **spread** | 3.1, 3.3, 2.1 | 3.5, 4.0, 3.6 | **25 MB; 26 MB** |
| spread, with three makings at once for each host | 3.0, 2.6, 3.4 | 3.9, 3.0, 3.7 | 26 MB; 27 MB |

**Spreading takes the bulk off the log hosts, and made the narrow save about a second slower.** All hosts shared one machine's cores here, so more hosts could gain little.
Opening a part on another host takes four calls in a row, and a tile from another site one more round trip. I expected more makings at once to hide those calls. No gain showed, so that was dropped.

## The saves that seemed to have got slower

**An inversion's save is not the replicas'.** The gateways' and replicas' logs of a full-size run show it, with the build from before this page:

| seconds | step 2 | step 3 |
| --- | ---: | ---: |
| oslo's last chunk ends | 69 | 70 |
| oslo begins its last upload | 86 | 83 |
| the result is sealed | 88 | 84 |

Oslo's last uploads are whole blocks of 64 to 2,048 chunks, and each takes under a second. So the time goes into adding up inside the site.
Its nine machines have 83 nodes on four cores each, and each sends 13 GB of parts in a step. The one that was watched had no idle time while chunks ran, and was 70% idle afterwards.
A block's chunks lie on all the machines, so one with a backlog would hold up every block. That is a guess, since the others were not watched. A combine goes to the holder of its largest part, however busy that is.
Neither suspect of the fourth table is at work here: the result is not heavy, and few partials have the 32 MiB from which tiles are made while they arrive.

**The 92 GB that `offsets` writes are by design.** The simulator writes the same: 18 of partials, 18 of the guard's copies, 1 of slices and 55 of tiles. That is 1.7 bytes for each byte of the reducers' 55.

**Its save is bound by the links.** These are simulated, with `--thin 8`:

| seconds from the last chunk to saved | |
| --- | ---: |
| nominal links | 4.9 |
| links at 80%, and slow cores | 11.6 |
| the same, with oslo lost at 150 s | 22.2 |

I guessed that too many tiles wait for chunks that will not touch them. But they are only 20 of 250 when the last chunk ends. Until 20 s before then, 25 to 45 finished tiles wait that only bergen has, or up to 53 without oslo.
They are bergen's own work, and its links are full of chunks, so any byte that left sooner would delay a chunk. With 19 s to go, delft still lacks 64 tiles. Those are 4 GB, which would take its links 19 s.
Real saves took twice as long as these, and the difference is not traced. A log host now logs the counts of each second of a save, which should show it.

## One way fewer, tried again

The deletion of making tiles alone, which is 230c55c2 [in the history](tiles-from-a-partial-that-is-arriving.md#one-way-fewer-built-and-not-merged), still applies, with two lines changed. **It was again not merged,** and is bef4930c in the history.
This time all simulated ratios were measured. `remigration` and `many-cores` moved by 0.003 at most, and 13 workloads not at all. `racetrack`'s later steps took 1.45 and 1.43 floors for 1.41 and 1.39, but that record was from before a job of many chunks was spread, and the two changes were not told apart.
It removes 45 lines. The simulator's other tests and the lab's were not run with it. It has two prices: a series' partials get fewer copies, and a save that has stood for 30 s drops its finished tiles, which overload alone can cause.

## A gap that a second reader found

A second copy in the background becomes the only one on its way if the first replica is lost. With no deadline, other jobs' traffic could have starved it for good. It now begins anew in its usual rank.
