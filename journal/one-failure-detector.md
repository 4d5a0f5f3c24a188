# One failure detector

**The problem.** A store host that fell silent during a save held it up for 62 and 67 s, where the save took 4 to 5 s. The gateways had routed around the host within a second.
But [only a death failed streams](noticing-a-lost-neighbour.md), so an upload waited out its own limit of 60 s, and the replica its own 15 s.

| option | |
| --- | --- |
| Shorten the limit of 60 s | A stream rightly waits that long behind others on a full link. The limit cannot tell that from silence. |
| Each caller watches the fabric's list of members in reach | Over a hundred waits, each of which could forget to. |
| Fail streams at the first suspicion | At high load single links were wrongly suspected 7 and 17 times a minute, and an upload does not resume. |
| **Fail them once the peer has stayed out of reach** | Chosen: `streams/losses.rs`. |

There are two kinds of absence, which the adverts tell apart. If a gateway of the peer's site is in reach, the host itself is silent, and another host there can take over: it gets 2 s.
If none is, a link or a gateway has failed, which says nothing of the host, and every transfer of the site is at stake: it gets 10 s. Time in which the watcher did not run is not counted.

A store host's session is a dialled connection, and outlasts its site's gateways on purpose. So it ends on the first kind alone.

MPI's streams are exempt, at both ends, since a broken one restarts the job and `--outage-limit` promises to wait.

**The long limits stay.** They now end only what the fabric cannot see: a peer that answers heartbeats while its disk hangs, or a stream that starves behind others.

## An absent site's chunks

This and the next together take the simulated `bad-night` from 1.151 floors to 1.137, and move no other recorded ratio.

A site that was cut off for 40 s went on computing, and the others computed 85% of the same chunks first. Its share reached them as short stretches, and a site runs a short stretch first, taking it for one that has failed elsewhere.
The directive now names an absent site's chunks, and they wait behind a site's own. In the simulator 159 of 159 were computed twice before, and under 10 now. In the lab it was 18 of 163, in one run on an overloaded machine, against 159 of 188 and 142 of 166.

Running them from the far end was not built. It helps only if the site returns in the job's last rounds.

## A node that is beaten

A node that is ten times slower ends no chunk, since second attempts beat it, so it had no time on record and got last chunks. Simulated, with 60 slots and 16 jobs of 600 to 750 chunks:

| | mean time, s | worst, s |
| --- | --- | --- |
| before | 56.7 | 61.0 |
| a beaten attempt's age enters the node's mean | 58.3 | 69.4 |
| **it only keeps the last chunks from the node** | 54.1 | 59.6 |

The first was my guess, and lost. An age is only a lower bound, and it seems that the node's later attempts then looked nearly done, and were repeated later than an unknown node's.

Not built: small jobs can still evict the second attempt at an overdue chunk any number of times.

## A store host waits for its log host after all

At first a store host also ended its session once the fabric had lost its log host. An independent reading showed that a stall of 3 s then dropped all its tiles, where it had taken 15, and that nothing was gained, since nobody takes a log host's place. That use is removed.
