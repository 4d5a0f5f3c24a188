# A saved step's timeline

**The problem.** The step of `scripts/time-short-jobs` took 3.0 to 3.3 s, where [an earlier build](two-writes-a-job.md) had taken 1.9 to 2.0. It has a model and a gradient of 10 MB, 16 shots of 0.1 s, four sites with links of 200 Mb/s and 30 ms, and replicas at three of them.

**The least is about 0.65 s.** The model leaves by three links in 0.13 s, and two rounds take 0.2. Each site sends three quarters of its sum in 0.1 s, and two sites gather the quarters in 0.1. Hops and two commits add 0.12.

## It has two speeds

These are release builds on 32 cores, in three runs of six steps each. Every result was checked. The phases are from the daemons' logs, and each figure is one run's median.
The earlier build had the machine to itself and did not send its environment. Today's sent one of 611 MB, and ran beside four other labs.

| seconds | cf82daf1 | today |
| --- | --- | --- |
| `submit`: the model reaches two replicas, and the job commits | 0.40, 0.43, 0.45 | 0.41, 0.45, 0.46 |
| the model reaches the last node | 0.27, 0.26, 0.34 | 0.46, 0.37, 0.36 |
| the chunks | 0.30, 0.29, 0.33 | 0.34, 0.34, 0.33 |
| the last upload and the tiles | 0.79, 0.85, 0.85 | 0.85, 0.96, 1.00 |
| the commit and the fetch | 0.73, 0.58, 0.16 | 0.12, 0.17, 0.37 |
| **a step whose result is saved at the user's site** | 2.0 to 2.3 | 2.1 to 2.5, and once 3.3 |
| **a step whose result is saved at the two other replicas** | 2.3 to 2.6 | 2.8 to 3.7 |

So most of the difference was not a regression. The scheduler chose the two reducers by the links into them alone, and kept them. If the user's site was not one, the result crossed once more while the user waited.
It is left out more often than chance would have it, and most in a lab's first steps. Probably its links inward have carried nothing by then, and are underrated; that was not traced.
About 0.1 s is new: the earlier build let a site read the model from its own replica, which was [taken back](two-writes-a-job.md#the-model).

## The options

The last three were timed with a small environment, in four labs side by side. Those shared one environment, and their `submit` took 0.8 s, so only their phases are compared. The switches are in 855f5d69, which is not merged.

| option | by itself | |
| --- | --- | --- |
| **The user's replica is a reducer, unless it is 1.5 times as slow** | below | Built, in 855f5d69, and **not merged.** It is for results from 4 MiB on. It displaces another only before any work is kept, and not if such jobs come from several sites |
| The user's replica as a third reducer | not built | A save would move half as many tiles again, on the links that it waits for |
| Relays for whatever takes its direct link over 0.2 s, and not 1 s | the last upload: 0.48 to 0.51 s fell to 0.37 to 0.41 | Not taken. Relays [double those bytes](results-that-cross-once.md), a league's partials are of this size, and the simulator does not model the rule |
| With that, tiles from any partial of 4 MiB while it arrives | the upload and the tiles: 0.73 to 0.74 s fell to 0.61 to 0.66 | Not taken. A tile would wait for another site's link, which no seed tries |
| A quarter of the slack in a file's window of requests | the model: 0.37 to 0.40 s fell to 0.33 to 0.35 | Not taken. The slack is for busy hosts, which were not timed |

One build ran with and without the first, in turn, three times, with three labs side by side. The host withheld much processor time in some runs.

| | without | with |
| --- | --- | --- |
| steps that were saved at the user's site, of 54 | 26 | **54** |
| the commit and the fetch: each lab's median | 0.13 to 0.80 | 0.18 to 0.25 |
| the step, with the core-seconds withheld | 2.25 to 2.33 (8); 3.04 to 3.08 (418); 2.15 to 2.62 (3) | 2.67 to 2.69 (398); 2.30 to 2.34 (64); 2.75 to 2.83 (198) |

**So it removes the slow speed, but these runs show no gain in the median.** Only the two that lost about 400 core-seconds compare, at 3.05 and 2.69.
Two more things keep it out. Its test in the simulator passes without it too. And `so_do_seeds_whose_outputs_slide_over_the_tiles` fails with it: all its seeds keep the promises, but none of them makes a tile again any longer, which that test demands.

With it, three workloads' simulated ratios moved. Only the second run of `few-shots` moved by more than 0.003, from 1.550 to 1.573. Over six seeds its mean fell from 1.561 to 1.558, so that is chance.

**Wrong guesses.** That the large environment misled the plan: each site sent one partial in every step. That the origin's reading had become slow, since the replica now hashes a megabyte for each block of 64 kB: it takes 0.10 to 0.13 s, as it did.

## What stands between this and the limit

Every phase waits for the whole of the one before. The model crosses twice, to a replica and then to the sites, which take four fifths of it from its origin.
The partial of the site without a replica crosses one link whole, and only then leaves again in slices.

## A partial on a slow host: shown, and not mended

[At full size](the-fifth-table-at-full-size.md) a step's save waited for one host. The simulator shows the same if that host's cable is slow from the 50th second on. A starved processor alone does not show it.

```sh
gridspan-simulator night workloads/inversion.toml --thin 10 --nodes-per-machine 4 \
  --event '{ do = "sick", what = "host", site = "halifax", part = "cable", mbit = 10, at_s = 50 }'
```

| the first step, simulated | seconds from the last chunk to saved | GB of partials that replicas copy |
| --- | ---: | ---: |
| 200 Mb/s, from the 40th second | 0.8 | 1.4 |
| 50 Mb/s | 5.8 | 2.0 |
| 10 Mb/s | 36.7 | 2.0 |

A chunk takes about 3.4 s, so computing again gains only in the last row. The scheduler cannot do it: it knows that a block is not saved, but not which few of its chunks lie on the slow host.
The site's leader would have to give up that host's partials, keep their chunks off it, and choose no combine there. None of the three is built.
The replicas' copies fit the keeper's second copies, which go in the background every five seconds until the last partial is in. The save ended 0.6 s after that partial, as it does on healthy hosts.
