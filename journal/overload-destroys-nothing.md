# Overload slows, and destroys nothing

**The problem.** In the league on 12,000 nodes, houston's one gateway was short of processor time. Its site ran 19,450 kernels for 8,577 chunks,
offered 400 to 3,300 of its 4,800 slots, and starved the sites that it fed. Thinned runs showed none of this.

## Reproducing it

`workloads/crowd.toml` is that site with two others. Its gateway runs for 40 ms in every 400.

```sh
gridspan bench workloads/crowd.toml --hosts 10 --timeout 150     # 1,360 nodes: 12 of 32 cores, 30 GB, under three minutes
gridspan bench workloads/crowd.toml --thin 4 --shrink 4 --timeout 60
```

On 089e1c8a both collapse: in the second, on a busy machine, houston ran 614 kernels for 323 chunks. With `--thin 8 --shrink 4 --scale 4` nothing was computed twice.
The number of nodes matters, and not the bytes.

## The chain of causes

The nodes' logs of events gave the first links. In 60 s houston's nodes were told to follow their leader 3,582 times, where 1,200 would do. They had
finished 1,142 chunks, and the leader had not had one combined or discarded.

1. **The driver fell behind for good.** Tokio ends a task's turn after 128 operations, and gives it the next after all other tasks. 1,200 working nodes send 4,200 messages a second,
   and each session adds one in every round. This is from the code, and agrees with the threshold above: the backlog itself was not measured.
2. **Its own backlog counted as its nodes' silence.** The leader's clock stood still only while no event at all was handled.
3. **A silent node loses its partials and attempts,** and is asked what it holds. Its answer joined the backlog, and meanwhile its chunks went to other nodes.
4. **Dropping a node cost more than hearing it.** Each removal and return compared the resources of all the nodes of its host. That was 4% of the gateway's profile, and over a third of the leader's.
5. **A transfer that timed out counted as a lost partial,** even if the gateway that waited was the slow end.
6. **Each load asked the gateway where its chunk was,** on up to three connections a node, which were closed after a minute's rest. The gateway held 4,032 descriptors.
   It also opened the file and its rules for every chunk, which was 7% of its profile.

## What changed, and what each change gave

| change | seen |
| --- | --- |
| The driver takes all that waits before each tick. At most 0.2 s of a tick counts as silence. A node's change regroups only that node | By itself: 4,739 kernels for 4,739 chunks, and all 4,800 slots offered, against 6,870 for 5,498 and 228 slots. Both on a saturated machine, and neither run to its end |
| Lateness keeps the partial, and a limit is waited out in ten parts | Not measured by itself. Unit tests hold it |
| The order to compute names the chunk's place. A node keeps one connection to a gateway | Not measured by itself |
| Loads are admitted as fast as they end | Not measured by itself |
| A file is read through up to 65 hosts in turn, if the gateway does not see it | Not measured: every host of `crowd` sees the survey |

On 32 quiet cores, with release builds, one run each. The later rows also have hosts pass tiles to each other, which is a change of its own.

| | the gateway runs | kernels a chunk | saved after |
| --- | --- | --- | --- |
| 089e1c8a | a tenth of the time | 1.36; 1.23 in a second run | 19% and 18% were known to be computed after 110 s, none of it at houston |
| now | a tenth | **1.024** | **140 s,** right in every cell. The gateway used 0.34 cores |
| now | always | 1.001 | 96% were computed after 110 s, when the run was stopped |
| now | 3% | 1.000 | houston had finished no kernel after 130 s |

The floor is 59 s, which this lab cannot reach: with a healthy gateway it took 20 cores, and ran out of processes, so that daemons restarted. So the slow gateway's site
kept about four fifths of the rate that the lab gives a healthy one. What the slow gateway itself could carry has not been measured.

## Wrong guesses, and what was taken out

- **That the scheduler's losing the site threw its work away.** I had an absent site keep its started chunks for an eighth of the remaining time, up to 10 s (the commit "Leave an absent site what it has started").
  With houston paused for 3 s six times, the simulator repeated one chunk without that and two with it. An absent site's chunks already join the ends of the others' shares, and it takes them back. So it is gone again.
  It did take the simulated `bad-night` from 1.141 to 1.111 floors, for a reason that I have not traced, and may be worth another look for that.
- **That half a second of loads would do as the window.** A starved leader needs 0.4 s to hear of any load, so the window could hardly have grown. It is now 2 s. This was reasoned, and not run.
- **That the lab's pauses were longer than it says,** since neighbours found the gateway silent 20 times. The lab's code adds nothing to them. More likely the fabric's tasks wait behind all others.

## What is still open

- **Below some share of a processor a site does nothing.** With 3% the gateway's neighbours found it silent 75 times. Threads of its own for the fabric are the first thing to try.
- **A chunk whose load has failed comes through the gateway next time,** even if only its tiles were late. On a gateway with 0.01 cores that made 605 loads time out, and houston computed 66 chunks in two minutes.
- **The last round is run twice.** The 382 repeats of the run above were not traced. A smaller run on a busy machine, with a gateway that ran 40% of the time, had 188 of 4,000, or 1.047 kernels a chunk.
  All 32 that I sampled began at houston in its last round, and again within 6 s at another site. The likely cause is `back_up_lagging`, which copies late attempts to idle slots.
  No node was dropped in that run. Its few uploads and fetches that failed with `NotFound` came in those seconds, and were of single outputs. Those had probably just been discarded as duplicates.
- Each part of a combine, and each upload, still makes a connection. A file that the leader sees and the nodes do not is read only through the leader.
- Relays dropped what they had no room for, until they [gave credit](relays-give-credit.md).

## A gateway's first measurement

One gateway of the league first measured itself at 28 Mb/s, where like machines gave 1,000. A second burst waited until the interface carried under 2% of that figure,
which a site at work never does. Now, while the figure is what limits the site in plans, bursts follow after 5, 10, 20 and up to 320 s, and can only raise it.
A later burst that halves the figure starts that series again. Unit tests hold this. It has not been seen on separate machines.
