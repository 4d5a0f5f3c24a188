# The end of the league

**The problem.** [At full size](the-fourth-table-at-full-size.md) the league had 99.5% computed at 710 s, took 190 s for the rest, and then did not save. 69 GB of partials left the sites for a result of 0.4 GB.

All figures are simulated, with seed 0 unless they say otherwise. Nobody had simulated the league with `--scale 50 --shrink 4`, and that shows both faults: it needed no new charge.
It takes 10 to 20 minutes of a core, so the links' fluid was stepped every 25 or 50 ms in place of 5. That and a switch for each change are in the commit "Try switches for the league's end", which also prints why each partial leaves.

## Why so many partials left

With `--thin 8`, of 2,997 uploads that began, 2,034 left because their sibling was in another site's share, 490 were second copies, and 473 were early saves or their siblings.

1. **Shares were dealt in slivers.** The league has three holders, and the order by place interleaves them. A mixed block is given one holder [unless its slivers' partials are cheaper](leaves-in-the-order-of-their-places.md#several-holders) than moving its inputs. But each sliver was priced as one partial, and it ends in about one for each halving of its length: six to nine here. So once the first output's size was known, most blocks fell apart, and the plan dealt 1,263 ranges where it now deals 182.
2. **An output was 4.108 MB, and "large" began at 4.194.** Below that a partial was taken to cross any link in a moment, which is false at a fiftieth of the rates. So no site kept a finale, moves were not confirmed, and copies of stragglers were not charged for their pieces. A partial now also counts as costly if most sites take over 0.1 s to send one.
3. **A site that had been idle for a minute sent everything again,** since it might be being drained. The tail was longer than that. The minute is now a quarter of the time for which the site has worked, from one minute to five. Such copies also go in the background now.
4. **Each holder's part of a patch ran at another time,** since a site draws on all its sources evenly. The rest waited on nodes. A patch that has been begun now goes first.

## Why the last chunks began late

The costly stretch is 8% of the survey **in the order of sailing.** The order by place scatters it into over a hundred slivers, and the 49 samples are evenly spaced among the leaves. A sample that hits one can mark only its neighbours among the leaves. So costly chunks ran wherever they fell, also in the last round on the slowest site.

| option | |
| --- | --- |
| A sample in each of the 782 patches | Not built. A patch has about six lines and a sample sees one, and each sample splits a block that may move |
| Space the samples in the survey's order | Not built. It would miss costs that follow the ground, such as salt |
| **Fit all finished chunks' timings in the survey's order too** | Each patch crosses many lines, so the chunks that run anyway sample every line. It needs no sample and no message |

Unthinned, the stretch of 320,000 to 384,000 was found as 317,485 to 384,518, from 1,115 timings. Samples that it explains are left out of the leaves' own fit.
Running the slivers first would leave each waiting for its siblings. So a site ranks what waits in about eight aligned blocks, each by its costliest chunk.

A finale is chosen before the stretch is known, and was never given up. One that has a costly stretch now is.

## What each change gives

The short league is `--scale 10 --shrink 20 --thin 16`: the same sizes, with all times a fifth as long, and a floor of 125 s. Each row includes those above it.

| the short league | floors | partials uploaded; GB | most unsaved work, mean of the sites |
| --- | ---: | --- | ---: |
| before | 1.213 | 1,670; 9.1 | |
| slivers priced by all their partials | 1.253 | 872; 5.5 | |
| costs along the survey, slow partials as costly, ranks by patch, no second copies | 1.132 | 695; 4.6 | 55 s |
| ranks by an eighth of what waits | 1.125 | 684; 4.6 | 53 s |
| begun patches first | 1.117 | 681; 4.6 | **32 s** |
| as landed, with loading ahead and the finale's change | 1.123 | 667; 4.6 | |

The first change alone halves the partials and gains no time: the costly chunks still decide the end, and where they fall is luck. Differences of 0.01 are noise. The third row's four changes were not run apart.

| `--scale 50 --shrink 4`; the floor is 626 s | floors | the last chunk; then the save | partials; GB |
| --- | ---: | --- | --- |
| before, `--thin 8` | 1.205 | 747 s; 8 s | 2,861; 14.9 |
| after, but for the finale's change | **1.152** | 711 s; 11 s | 677; 4.7 |
| unthinned, with one store host a replica, second copies, and only the first three rows above | 1.193 | 711 s; 37 s | 1,104; 7.5 |

In that unthinned run 22 sites ended by 668 s, and athens at 711. Unthinned and unchanged, the simulation was stopped at 200 s, when it had dealt 952 ranges against 163.

**A wrong guess:** a save of 78 s, in a run with `--gateways 1`, looked like a fault of the tiles. That option also leaves each replica one store host, whose scaled cable of 200 Mb/s was the limit.

## On 12,000 real nodes

One run of c56cb0b7, which also has loading ahead and the uploads' queue, **was saved after 713 s, or 1.139 floors,** and was right in every cell. Its last chunks ended at 680 s, where they had at 903. 5.1 GB of partials left the sites, where 69 had. The save took 32 s, where the simulator gives 11.

## Dense partials in little room: not kept

One slow node can fail an accepted dense job, whose partials fill the replicas. I guessed that early saves and copies of stragglers made those pieces, and turned both off where a majority has room for under 32 results.
A job of 384 chunks on three sites, each with one slow node, uploaded 25 partials with that rule and 25 without. So its pieces have another cause, probably the plan's moves. The rule and its failing test are in the commit "Keep dense partials on their nodes where the replicas have room for few", and the next removes them.
A real fix must bound the blocks that the plan deals by the room. With room for two partials, that means one site or the root's two halves.

## What is left

- **The simulator is kinder than the cluster:** 15 GB where 69 left, and a save that ends. It has neither the real uploads' deadlines of that build, nor machines that stop answering, nor the real kernels' noise, which causes moves and copies.
- 4.6 GB is still eleven results. Two thirds are early saves and their siblings, which leave while the links have room. The rest follows from some 170 moves.
- A slow site that is given a block late can still end 40 s after the others.
- With oslo lost at 150 s, `offsets --thin 8` saves 4.3 s after its last chunk, where the real run took 59. So that is not in the decisions that are simulated, and was not traced.
- `racetrack`'s recorded later steps went from 1.405 and 1.392 to 1.433 and 1.404 with these changes, and to 1.439 and 1.448 with the uploads' queue. Before loading ahead, and without the finale's change, they had not moved. One seed moves that workload by 0.1, and more seeds were not run.
