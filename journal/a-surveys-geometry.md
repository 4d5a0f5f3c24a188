# A survey's geometry, and the smallest output

## The problem

Every workload gave its chunks one window, which slid along the image. So neighbours in the combine tree wrote the same cells, and
all outputs had one size. Real shots write boxes on a map, clipped at its edges, in the order in which vessels sailed. An
experiment with such boxes took `gradient` from 1.16 floors to 1.92, and showed a rule that had been tuned on outputs of one size.

Figures here are simulated unless they say otherwise.

## One geometry

`workload::Geometry` says what a chunk reads and writes. The simulator, the floor, the paced kernel, the benchmark and its checker
all ask it. A sliding window is a box on a map of one row, so the kernel and the checker have one path. With it all thirteen recorded ratios stayed
as they were, to the last digit.

| question | chosen | not chosen |
| --- | --- | --- |
| How does a kernel learn its box? | From the map and its own number, in constant time. Shuffles are a permutation that is computed for one index | A list of boxes, as in the experiment. The league's has 800,000 lines, which every kernel would read |
| How do places lie in the array? | As cubic cells in three axes, so a box of `racetrack` is 260 windows | One row of the array for each row of places, as in the experiment. A box is then 20 long windows. It misses result tiles that a real box touches, and hides what short windows cost |
| What does the simulator keep of a partial? | A set of places, turned into cells only for the rows that are asked about | A bit for each place in a word for each row, which allows 127 columns |
| What does the floor charge? | A corner's box before the first chunk, and then the ground under a site's shots, at the density of a line sailed twice | The mean box, which a schedule that starts in a corner would beat |

So `racetrack`'s floor is 129 s where `gradient`'s is 137. It charges nothing for the overlap between sites, and is looser than `gradient`'s.

**The leagues.** 800,000 shots at `racetrack`'s density cover 94 by 116 km. The same box is then 1% of the map, which was `league`'s aperture.
A whole shot would write 40 GB of `league-gathers`, and not its 0.8. That aperture fits a survey sorted into 50 classes of offset, each with
a volume of its own, so a map may have `offsets`. The old forms stay as `league-window` and `league-gathers-window`.

| `--shrink 20 --thin 50 --rough-floor`, one seed | window | boxes |
| --- | ---: | ---: |
| `league`: floors; GB uploaded | 1.07; 33 | 1.13; 81 |
| `league-gathers` | 1.09; 222 | 1.17; 261 |

**Batches.** A batch's manifest is too long to ride in a job's description, which is the simulator's only way to the sites. The first try forced it in, and
the replicas rightly refused the job. The simulator now gives a batch the whole survey's manifest under its own digest, so it does not charge for fetching one.
`batches` has 4,000 chunks for 3,000 slots, and a hot chunk takes 8 s against a floor of 5.3. Much of its 3.5 floors is therefore the floor's looseness.

## The smallest output

A site sends a partial early if most of it lies beyond what one chunk writes, so that the job's end has less to send. It took the smallest
partial that it had seen for what one chunk writes. Beside one output of a quarter of the size, every ordinary output passes that test, and leaves alone.

Three judges were compared in one build. The first row is `gradient` with a window of 5%, in which every 50th output is cut to a quarter.
Without the cut, its third step takes 1.16 floors with 32 uploads (seed 0).

| `--thin 10`, seeds 0 to 2: floors; uploads | the smallest | the mean | the largest |
| --- | --- | --- | --- |
| one small output in fifty, third step | 1.20, 1.66, 1.52; 53, 265, 242 | 1.19, 1.21, 1.22; 32, 31, 26 | the same as the mean |
| `racetrack`, third step | 2.26, 2.66, 2.29; 233, 212, 236 | 1.76, 1.81, 1.87; 50, 54, 53 | 1.86; 51 (seed 0) |
| `seabed --shrink 20` | 2.04, 1.76, 2.56; 123, 126, 143 | 1.54, 1.56, 1.58; 38, 44, 47 | not run |

The mean was chosen. The largest does as well here, but one chunk that writes the whole image would switch the rule off, which is the same fault turned round.
The mean also decides whether a site takes the job for tiled. By itself that made no difference beyond the seeds' own: 1.76, 1.81 and 1.87 with it, and 1.98, 1.80 and 1.78 without.

Seed 0 of the first row hardly shows the fault, and for a while suggested that the guess was wrong. Coarser thinning hides it too: at `--thin 50 --shrink 4`, `racetrack`
takes 1.83 floors with either judge.

## On real processes

With the settings in `workloads/README.md`, every cell was right. The programs were of the `fast` profile, and the machine had several times more work than cores, so the times say little.

| last run, in floors | real | simulated with the same settings |
| --- | ---: | ---: |
| `racetrack`, twice | 4.4 and 6.6, with 1.3 and 1.4 GB on the links | 1.9, with 0.8 GB |
| `seabed` | 1.67 | 1.73 |
| `batches` | 4.2 | 3.1 |

The gap in `racetrack`'s bytes has not been traced. `league-gathers --thin 400 --shrink 20 --scale 200` was given up at 3.4 floors, with 84% computed and five sites that had computed nothing.

## What is left

`racetrack` still uploads ten images where a window of its boxes' size takes two and a half, because the tree joins shots that lie far apart. Ordering the leaves by place is the cure for that.
The reducers still judge by the smallest partial that they were sent, to choose tiles and to call a job dense. What that costs has not been measured.
