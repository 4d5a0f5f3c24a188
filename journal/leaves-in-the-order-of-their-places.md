# Leaves in the order of their places

## The problem

The combine tree joins only neighbours in its order. In a sailed survey those lie along one line, and the next line is eight lines away. So every partial is a long strip with a margin on both sides.
`racetrack` simulated at 1.9 floors where a sliding window takes 1.16, and on real processes the links carried 17 to 24 images where a window takes 6. [The survey's geometry](a-surveys-geometry.md) has how that was found.

Figures are simulated unless they say otherwise. `racetrack` is chaotic: one seed moves it by 0.1 or more. **The small survey** is 600 boxes of 5.6% of an 80 MB image, sailed in racetracks, on the six sites thinned a hundredfold and with links slowed tenfold.

## The curve

Each curve was judged by a count: cut its order into one stretch a site, and add up the areas of the tree's nodes that make up the stretches. The figures are images, and the means of twelve orders of the sites.

| survey | its own order | Morton | Hilbert | halving | halving, the nearer half first | the same, in units of a box |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 600 shots, 6 sites | 5.7 | 3.24 | 2.95 | **2.88** | 2.88 | 2.78 |
| 33,333 shots, 6 sites | 6.6 | 3.77 | 3.52 | **3.27** | 3.30 | 3.13 |
| 146,000 shots, 24 sites | 13.4 | 8.77 | 7.94 | **7.54** | 7.54 | 7.44 |
| 10,000 seabed gathers | 7.9 | 6.17 | 5.59 | **5.23** | 5.30 | 5.30 |

Halving cuts the chunks across their widest axis where the tree cuts them, so every subtree is a rectangle. Hilbert's curve is 5 to 10% better if a site may add its whole stretch into one sum, which the tree forbids.
Making the curve continuous gains nothing, for the same reason, so it always ascends. That is four lines to specify, and it leaves a sliding window in its own order, with its old bits. Boxes are measured in their own sides, since `--crop` gives those for free.

Halving needs no grid, so one shot with a wild coordinate does not squeeze the others into one cell. Its price is that a new shot moves many others. Any order by place does that to the leaves' indices, so a growing series should keep the survey's order.

## Where the order lives

| | |
| --- | --- |
| **Chosen: the manifest lists the chunks in the leaves' order,** and the description has the permutation as runs | The scheduler, the sites and the caches needed no change, since `--chunks` already had them count leaves and not numbers |
| The manifest in the survey's order, and a mapping at each gateway | Not built. A gateway keeps 32 pages of it, and a shuffled survey would touch all pages all the time |
| The numbers in the manifest alone | Not built. Every message that names a chunk to a user would need a page from the replicas |

The permutation must be short, since the description goes to every node. So halving stops at 1,024 blocks or fewer, inside which the survey's order holds. For 146,000 shots, blocks eight times as large took the runs from 5,607 to 1,669, and the count above stayed at 7.54.
The same table of runs finds a subset's numbers by bisection, where they were counted from the first for every chunk.

An order by holder, and by place within each, would keep each holder's chunks together. It was rejected because `run --local` has no holders, and must give the same bits.

## What each change gave

| by itself; means of 3 or 5 seeds | `racetrack`, steps 2 and 3 | the small survey: floors; partials; images on the links |
| --- | --- | --- |
| the survey's order | 1.98, 1.95 | |
| by place, with the model's tiles counted over a stretch | 1.40, 1.41 | 1.26; 38; 10.1 |
| and a site's last partial priced with its margin | 1.34, 1.37 | 1.22; 41; 10.0 |
| and instead the bytes that a site returns | 1.40, 1.41 | 1.26; 38; 10.1 |
| and instead a split priced as a 64th of the map | 1.37, 1.38 | 1.20; 35; 9.4 |
| or as a 16th | 1.45, 1.43 | 1.16; 33; 8.9 |
| and instead half as many grains a site | | 1.26; 38; 10.1 |
| and instead no early upload to shorten the end | 1.37, 1.37 | 1.19; 25; 8.2 |
| **all four that were kept,** with that price in every step; 8 seeds | 1.39, 1.37 | 1.17; 21; 8.0 |

The gains in time do not add up, and those in bytes do. The returned bytes bound no plan here; they were kept because the plan was told one image where three leave.
The early upload assumes that a sibling overlaps a partial by one box. On a map that made it split every block of eight shots, so one site's aligned share of 64 left as four partials. Those switches are in the commit "Try prices for partials on a map, and whole patches for mixed holders".

**The higher price of a split holds only for a first job.** It took a first step from 1.50 to 1.47, and with three holders from 1.42 to 1.38. But it took a second step with three holders from 1.60 to 1.79.
And once nodes were given long runs of chunks, it took `racetrack`'s later steps from 1.38 to 1.44 and 1.47 (6 seeds). The likely cause is that a repeated job begins from its caches, and needs more moves.

On real processes, on a busy machine, the small survey put 12.3 images on the links by place alone, and 9.9 and 10.7 with the prices. With partials' homes and nodes' long runs as well it took 10.2, 10.5 and 11.0, and was saved after 56 s, where the first run took 51. A sliding window took 5.7. Each result equalled `run --local`.

## Several holders

The wrong guess was that holders have separate areas, and would stay apart. They interleave where their lines meet and in the infill. The plan gave each holder its own chunks, and each sliver became a partial.

| `racetrack` held at three sites, not staged: floors of steps 1 and 2; partials | the survey's order | by place | and whole blocks |
| --- | --- | --- | --- |
| each holds a part of the sailing | 1.22, 1.60; 55 | 1.59, 2.21; 280 | 1.40, 1.58; 59 |
| shots shuffled, so each holds some of everything | 1.49, 2.13; 61 | 2.51, 5.76; 1,342 | 2.61, 1.56; 108 |
| the same, staged | 4.70, 3.47; 92 | 4.97, 3.83; 1,340 | 1.89, 1.45; 102 |

These are one seed each, and the last column is from a simulator that also charges machines, which adds about 0.05. The plan is now told that each mixed block has one holder, unless partials are cheaper than the inputs that this moves. It gets the truth while any holder is out of reach.

**A first job on several holders is still slower by place.** Chunks that could have stayed at home must cross once to meet their neighbours. `league` has three holders, and took 1.17 floors against 1.13, with twice the partials (one seed, before the prices, and with the same difference of simulators).

## Classes of offset

A model's boxes know nothing of the volume that a chunk writes. By place, a site's patch spans every class, and pays its margin in each. With five classes `racetrack` uploaded 7.3 GB in place of 5.5.
`league-gathers` has fifty, and its simulation had not ended after 400 s, by when the survey's order had. That workload now gives `--order survey`, as the guide tells users to. The default is wrong for such a job, and nothing warns of it.

## What is left

- The plan guesses a partial's size from one output, and takes any reordered job for a map. Sites could report their partials' sizes by level, which would also serve the survey's order.
- Of the small survey's eight simulated images, three are the partials, and the rest are slices and tiles between replicas. Real processes carry two more, which have not been traced.
- A named stage does not keep its chunks' midpoints, so each job that wants them reads its headers again.
- A chunk's size as its first cost is only unit-tested. No simulated workload has chunks of different sizes.
