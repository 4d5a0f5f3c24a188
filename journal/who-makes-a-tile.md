# Who makes a tile, and when it crosses

**The problem.** With [the first tiles](results-in-tiles.md), a step of `steps` still saved for 5 to 8 s, and `league-gathers` took 2.87 floors.
Narrow results were drafted by a second mechanism, which could not be spread over hosts. Figures are simulated unless they say otherwise, and all with one planner,
that of [the plan in blocks](a-plan-that-pays-for-partials.md). Plans differ much from run to run, so the simulator now also prints the time since the last partial came.
That part of a save is the replicas' own. The rest of it is nearly always luanda's last uploads.

## One way to make a result

The draft is gone. A replica that works alone makes the same tiles from the partials that it holds, and so does one whose shared save is stuck.
A result has twice the square root of its blocks in tiles, between 128 and 4,096. That is reasoned and not measured: 24 sites at work in a few places each would hold most of 128 tiles open until the end.

| `league-gathers --thin 20`, seed 0 | over the floor | last chunk to saved |
| --- | ---: | ---: |
| `--shrink 10`, before tiles and that planner | 2.87 | 450 s |
| eight store hosts, each with its own pulls and tiles | 1.375 | 41 s |
| no combine holds up tiles, and the later changes on this page | 1.083 | 2.2 s |
| `--shrink 40`, with only the first of those | 1.100 | 1.4 s |
| the same, with the work shared | 1.116 | 2.6 s |

For much of the 41 s no link carried anything. No tile was begun while a replaced partial waited to be removed, which waited for any combine. And 64 partials were always
combined, whatever their size, which renamed all their tiles. Now a file waits only for the tiles that read it, and only small partials are combined for their number.

## Who owns a tile

*Soonest* sent nearly every tile to the keeper, since second copies made it lack least. The links were then nearly idle for the last three seconds, while its one host added.
These are the mean seconds since the last partial came, of two seeds at `--thin 50`. The rows below the fourth each change one thing in the third.

| | `steps --shrink 2` | `gradient --shrink 5` | dense 20 GB, `--shrink 20` |
| --- | ---: | ---: | ---: |
| the replica that was sent most of the tile's partials | 1.28 | 1.41 | 5.14 |
| the one that was sent most of its chunks | 1.45 | 1.42 | 5.14 |
| dealt by link capacity, neighbouring tiles to different replicas | 0.81 | 1.20 | 5.14 |
| **dealt, unless one was sent all its partials** | 0.85 | 1.27 | 5.14 |
| replicas outside the majority count 0.3 | 0.88 | 1.07 | 5.33 |
| four times the window | 0.80 | 1.25 | 5.11 |
| no tile goes through another reducer | 0.78 | 1.26 | 5.07 |
| a reducer with all of a tile's parts copies it all the same | 0.81 | 1.22 | 5.14 |
| **slices before tiles** | 0.85 | 1.20 | 4.80 |
| no second copies (**now so in a job's first minute**) | 0.68 | 1.16 | 5.14 |

Bold rows were chosen. The exception in the fourth keeps narrow partials from crossing at all. Passing tiles on, and making one that is all here, gain no time that shows. They are kept because they save crossings.

## When to share the work

I hoped to share it always. But the night at `--shrink 20` then takes 0.26 s after its last partial in place of 0.09, and the bad night went from 1.123 to 1.149 floors in one seed.
The league's partials add up to 1.16 results, so copying them whole costs little and gives them their second copies too. Those of `big-image` add up to 1.45, and sharing took it from 1.198 to 1.171 (`--thin 50`).
So partials of over a 32nd of the result are shared, and those of over a 128th if the result is *heavy*: over a 16th of the survey.

## A survey on full links

`big-image` is bound by the links out of bergen, and the fabric relays a backlog of tiles over them. Seconds at `--thin 20`, the mean of two seeds, for a floor of 1,349:

| | makespan | last chunk to saved |
| --- | ---: | ---: |
| tiles rank with chunks | 1,599 | 34 |
| bergen sends each of its tiles once, and is asked for no others. The rows below have this too | 1,601 | 36 |
| direct links only, until 90% of the chunks are in | 1,595 | 36 |
| tiles in the background until 80% | 1,621 | 118 |
| in the background and on direct links until 60% | 1,575 | 30 |
| no second copies | 1,570 | 28 |
| no second copies, and tiles in the background until 80% | 1,549 | 46 |

**My wrong guess** was that choosing sources and routes would do it. Sparing bergen gained nothing, even in the last row's company (389.3 s with it and 388.6 without, at `--shrink 4`), and was removed.
What counts is that tiles yield to chunks, and that second copies do not then take the background from them.
So a heavy result gets no second copies while a site of its survey is busy sending. **The price:** a site with a replica that is lost then takes all its finished work with it.
Copies would pay only if that happened in more than about one such night in four.

## Where a site without a replica sends

All nineteen such sites of the league sent to delft. Each now takes the nearest replica that is not plainly slower. In one seed of `league-spot --shrink 30 --thin 50`,
the save ended 0.9 s after the last partial in place of 3.4 s.

Twelve fresh nights (`random 12 --uneven --first 300000 --shrink 50 --thin 20`) hardly feel this page's changes: their mean went from 1.92 to 1.89. Five got slower, the worst by 4%.

## With the plan that ends each share in one block

Seed 0, not shrunk. The planner's own changes are in these too.

| | over the floor | seconds since the last partial came |
| --- | --- | --- |
| `steps`, three steps | 1.42, 1.29, 1.27 | 1.1, 1.0, 0.7 |
| `steps --thin 10` | 1.28, 1.22, 1.23 | 1.1, 0.6, 0.8 |
| `gradient --thin 2` | 1.46, 1.26, 1.24 | 3.4, 6.5, 3.4 |
| `dense --thin 10` | 1.107 | 3.6 |
| `big-image --thin 20`, and with seed 1 | 1.165, 1.154 | 17, 19 |
| `big-image --thin 4` | 1.193 | 72 |
| the dense night of 20 GB, `--thin 10` | 4.67 | 142 |

At `--thin 4` the tiles of `big-image` did not catch up. A fixed three quarters is too blunt: they should stop yielding once their backlog needs the time that is left.
In the last row luanda sent a pair of chunks six seconds before it had their siblings. The rest of that block then had to go as eight more partials, of nine minutes each. At `--shrink 10` the same night takes 1.57.

## Real processes

One kernel writes a dense 1 GB, and three sites share 8 cores and one disk. From the kernel's end to saved, the two builds in turn, six jobs each:

| | seconds | upload | the rest |
| --- | --- | --- | --- |
| before tiles | 4.1 to 4.4, and 13.7 on fresh memory | 1.7 to 2.1 | the result in 0.3 s, and only then its copy |
| tiles, and the disk and the stream at once | 3.3 to 3.8 | 1.3 to 1.6 | 1.7 to 2.1 for both, at the link's pace |

The second build also has huge pages on the node, whose part was not separated. A large partial has since been checked on several threads, which was not timed.

## Soundness

No random schedule had ever put two attempts in one tile. The seeds from 700000000 have sliding outputs, and half of their kernels never give the same bits twice.
In 300 of them 4,898 tiles were made from slices and 66 again from another attempt, and every seal's tiles agreed.

## What is missing

- Slices are cut only from a whole partial, and a site without a replica sends to one that then sends again. The dense night of 20 GB spends 90 to 140 s after its last partial has come.
- A finished tile does not count as a second copy of the work in it. If it did, heavy results would be guarded for nothing.
- A tile is added up from all its slices each time that it changes.
- A seal reads the whole result back, which the simulator does not charge. For terabytes that should be done while the job runs.
- A ledger by sets, for operators whose order does not matter, was not tried.
