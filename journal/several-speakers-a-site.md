# Several ranks speak for a site, and a root's blocks take turns

**The problem.** With 16 ranks at one site, one at another and every cable at 200 Mb/s (`workloads/slow-cables.toml`), three calls of 4 MB were slower than
the stock Open MPI's. One copy takes 0.16 s there. [The last attempt](a-leaders-cable.md) had ended with "only several leaders a site would do better".

| call | copies on the busiest cable, before | now | the least |
| --- | --- | --- | ---: |
| Scatter, Gather | 16/17 | the same | 16/17 |
| Reduce_scatter | the leader receives 15/8 + 16/17, and then sends 15/17 | a speaker receives 1 + 1/8, and then sends 1/8 | 16/17 |
| Reduce | the root receives 15/8 + 1 | it receives 7/8, and then 1 | 1 |
| Allreduce | the leader receives 15/8 + 1, and then sends 1 or more | a speaker receives 1 + 1/8, and then sends 1 | 32/17 |
| Bcast | the root sends 2 | the same | 1 |

## Turns

Scatter and Gather already moved the fewest bytes, and took either their bound or 0.12 to 0.6 s more. Fifteen new connections put 1.3 MB into a queue of 0.6 MB, and
a send is complete once the kernel has it, so a window of sends would hold nothing back. Now a gather's root calls for each block with an empty message, and a scatter's leaves answer with one.
The root keeps 384 KiB under way, and counts no block as more than 128 KiB. That was the first guess, and the slow runs went with it. The timeouts themselves were never counted.

The lengths are checked before any rank waits for a turn, since two ends that disagree on one may also disagree on whether it takes turns. So a gather's root
polls its turns while it waits for the other sites. A root that does not lead its site begins only its first turns meanwhile.

## Speakers

After the halving, each stripe's sum already lay at one of eight ranks, and the leader collected them. Now that rank takes the stripe's steps of the plan itself. It is a function of the site's
size and the stripe's number, so every site knows where to send. No merge changes, and so no bit. A result for all goes down the way that it came up, which replaced the leader's chain.

- **The plan.** The leader sends the agreed measurements to the other speakers, and each computes the plan. That message also holds them back while their site is too far ahead.
- **Relaying.** A speaker may wait for a neighbour that waits for another site, which waits for this speaker to pass a value on. So it polls, but only while it has steps due.
- **A Reduce's root calls for each stripe.** Without that, eight speakers overflowed its queue: the medians were 0.37 and 0.45 s, with runs of up to 0.57. With it they were 0.35 and 0.36, and no run took over 0.38.
- **A reduce-scatter's stripes are interleaved,** so that not all send to one taker at a time. In place it therefore keeps its block aside until the end.
  It was not timed by itself at this site. With one rank a site it is the only change: 16 MB on the ring took 1.41, 1.46 and 1.40 s, against 1.52, 1.49 and 1.56 at a load of up to 190.
  On a busier machine it took 2.04 and 2.41, against 2.16 and 2.04. The plan predicts 0.70 against 0.73.

| not built | why |
| --- | --- |
| one leader, which merges nothing and passes down as results come | two copies each way, or 0.32 s and the pipeline's filling, against the stock's 0.39 |
| every rank sends every other its block | nothing is added on the way, which the ring needs |
| several speakers only where values go at once | needs no polling, but would not help a call on trees |
| sixteen speakers | 17/16 copies in place of 5/4, for twice the streams |

## Before and after

Seconds, with the same daemons and the old or the new library in turn, on eight cores of **a busy machine** (loads of 50 to 340 on 32 cores). Each is the median of three calls.

| 4 MB | the cables' bound | before | after | Open MPI |
| --- | ---: | --- | --- | --- |
| Scatter | 0.15 | 0.49, 0.48, 0.47 | 0.15, 0.15, 0.15 | 0.34, 0.31, 0.32 |
| Gather | 0.15 | 0.29, 0.26, 0.30 | 0.16, 0.15, 0.15 | 0.16, 0.16, 0.16 |
| Reduce_scatter | 0.16 | 0.93, 0.75, 0.91 | 0.23, 0.23, 0.22 | 0.39, 0.38, 0.38 |
| Reduce | 0.17 | 0.47, 0.47, 0.47 | 0.36, 0.37, 0.36 | 0.81, 0.81, 0.81 |
| Allreduce | 0.30 | 0.67, 0.70, 0.70 | 0.39, 0.38, 0.41 | 0.96, 0.97, 0.95 |

The bound that the benchmark prints charges only the links. The first two rows gain from the turns alone, and the others from the speakers.

Other sizes, once each:

| before; after; Open MPI | 64 KB | 1 MB | 16 MB |
| --- | --- | --- | --- |
| Scatter | 0.008; 0.007; 0.006 | 0.228; 0.035; 0.246 | 0.88; 0.61; 0.89 |
| Gather | 0.007; 0.007; 0.006 | 0.053; 0.036; 0.034 | 0.93; 0.62; 0.62 |
| Reduce_scatter | 0.011; 0.011; 0.014 | 0.152; **0.057**; 0.051 | 2.79; **1.06**; 0.88 |
| Reduce | 0.010; 0.010; 0.009 | 0.114; 0.080; 0.204 | 2.11; 1.60; 3.31 |
| Allreduce | 0.017; 0.013; 0.028 | 0.212; 0.085; 0.210 | 3.13; 1.78; 3.77 |

On halvard's six sites. All but the rows of 200 MB are from before a Reduce's root called for its stripes.

| | 12 ranks: before | after | 30 ranks: before | after |
| --- | --- | --- | --- | --- |
| Reduce, 16 MB | 0.71, 0.62, 0.61 | 0.64, 0.59, 0.59 | 0.69, 0.70, 0.73 | 0.72, 0.71, 0.74 |
| Allreduce, 16 MB | 1.20, 0.80, 0.89 | 0.96, 0.81, 0.83 | 1.12, 1.17, 1.12 | 1.04, 1.12, 1.04 |
| Reduce_scatter, 16 MB | 0.67, 0.55, 0.55 | 0.59, 0.53, 0.53 | 0.76, 0.84, 0.75 | 0.80, 0.78, 0.79 |
| Reduce, 200 MB, one call | 5.70, 6.73, 5.70 | 5.68, 6.61, 6.37 | | |
| Allreduce, 200 MB, one call | 8.44, 11.76, 8.01 | 8.88, 8.52, 9.35 | | |
| Reduce_scatter, 200 MB, one call | 5.88, 6.80, 5.73 | 5.95, 5.65, 6.30 | | |
| Allreduce, 1 MB | 0.203, 0.200, 0.198 | 0.199, 0.195, 0.204 | 0.221, 0.205, 0.214 | **0.252, 0.221, 0.232** |
| Allreduce, 64 KB | 0.097, 0.097, 0.094 | 0.095, 0.098, 0.097 | 0.103, 0.100, 0.101 | **0.110, 0.116, 0.103** |

## What is left

- **Short reductions of 30 ranks took about 8% longer,** and a first call up to 50% longer. Thirty ranks shared eight cores, and up to five times as many now compute each plan and open streams.
  That is the likely cause, but it was not timed with a core for each rank.
- **Reduce_scatter** is still 1.1 to 1.2 times the stock MPI's at 1 and 16 MB. Calls of 64 KB are up to a millisecond slower than the stock's.
- **The ring's Reduce_scatter** is still over three times its bound. It takes twice its prediction, and the measurements still say nothing of lost packets.
- **Bcast and Reduce** take a little over twice their bounds. The root would have to stay out of its site's work: it would only scatter stripes to the speakers, or only receive the sums.
