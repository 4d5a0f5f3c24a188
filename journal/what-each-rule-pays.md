# What each of the scheduler's rules pays

**The problem.** After [the three ideas](three-ideas.md), `few-rounds`' second run still took 1.21 floors and put 2.8 surveys on the links, `bad-night`
took 1,820 s or more, night u6053 had gone from 1.22 floors to 1.46, and the code had grown. Each was traced in the simulator by printing every plan:
each site's waiting chunks, its quota and its pace. Unless it says otherwise, a figure here is simulated, and the mean of two to eight seeds.
Changes that should not matter move `few-shots` by about 0.04 and `few-rounds` by 0.02.

## Four causes

**A site's pace was the mean of whatever it happened to get.** One site's only round lay in the costly stretch, and it was remembered as 26 s a chunk
where it takes 13. The others were off by up to 20%, and that never healed: a chunk that stays at its site confirms the wrong pace exactly.
But neighbouring shots cost alike, so `speeds.rs` compares the sites where their chunks meet.

| `few-rounds`, second and third runs | over the floor |
| --- | --- |
| each site's mean | 1.218, 1.215 |
| the same, correcting whole stretches during the run | 1.205, 1.210 (against 1.266, 1.134 without) |
| **least squares between neighbours** | 1.115, 1.101 |

With a single round it is worse than the mean that fills in unfinished attempts (`few-shots` 1.53 against 1.49), because slow sites end only their short chunks.
The fit also drops remembered costs that the new times do not bear out. The small inversion needs that: its first step's kernels take 25 s to start on a
loaded machine, and its sites were still thought to take 9 s for a shot of 0.5 s three steps later.

**Every list schedule undid the last.** Some 600 of 1,200 chunks moved in a run, nearly all one at a time.

| later runs | `few-rounds`: floors (surveys) | `few-shots` |
| --- | --- | --- |
| every move at once, each priced at 0.3 partials | 1.21, 1.13 (2.9, 2.6) | 1.53, 1.45 |
| with the new paces, and a price for each stretch | 1.10, 1.13 (2.3, 2.0) | 1.52, 1.44 |
| the same at twice the price | 1.11, 1.12 (1.8, 1.8) | 1.62, 1.54 |
| a move only 1.5 s before its chunk is wanted | 1.11, 1.12 (1.6, 1.5) | 1.57, 1.56 |
| a move one chunk's time before | 1.12, 1.15 (2.3, 2.2) | 1.54, 1.46 |

So moves are late unless the job has a single round. There a site starts whatever it has at hand, while the schedule had it wait for a longer shot.
Offering the linear program's block moves as a further candidate gained nothing. The list is also dealt better now: the program had counted whole chunks of the mean cost,
so one start a slot where longest first fits 1.8 (1.10 and 1.13 floors with the change, and 1.13 and 1.17 without).

**A site that was cut off had its work done again at once,** although it went on computing and the others had a quarter of an hour of other work. Its chunks are now
awaited while that costs nothing. By itself this took `bad-night`, at thin 10, from 1.136 floors to 1.070.

**A site could be late with nobody noticing (u6053).** Lateness was worked out for each source apart. With nine sources, a site had 17 s of fetching before it and
seemed 2 s behind for each. Counting all that its links must bring took the second run from 1.38 floors to 1.33. The first guess, that the budget for moves
was spent, was wrong: half of it was left. The second, that remembered costly stretches were too wide, changed nothing.

## Each rule switched off

On 18 uneven nights, whose geometric mean is 1.342 floors with every rule. `salt`, `dense` and the simulator's tests were run too.

| rule | without it | |
| --- | --- | --- |
| work stealing once the moves' budget is spent | 1.333 with a price that rises instead; swinging paces 1.301 against 1.292 | replaced |
| a price for the partials that a donor is left with | 1.342, but `long-shots` misses a round in 4 seeds of 12, against 2 | kept |
| a copy's price for the block that it splits; remembering the median of a job's paces | 1.344 | deleted |
| a slow node gets no chunk that it would end last | 1.342: it is copied anyway | deleted |
| judging a site's first chunks again | 1.346 | deleted |
| judging a sample by its slow node's own time | 1.343 | deleted |
| enlarging a block until it is worth a partial | 1.346, but `remigration` 1.202 against 1.185 | kept |
| a move must be wanted by two plans | 1.340, but a short dense job sends up to 16 partials for 6 | kept |
| fewer samples when outputs are large | 1.342, but a cancelled job had so many partials to salvage that seed 900000036 failed | kept |
| stopped attempts count in a first round's pace, and copies do not | 1.341, but `few-shots`' second run 1.63 | kept |
| chunks from any source will do while links are idle | 1.342, but `salt` moves a quarter more | kept |
| runs of neighbours on one node | 1.349; the simulator charges little for combining between nodes | kept |
| slow nodes are left out of the spread | 1.355 | kept |
| a sample that overruns counts as costly | 1.361 | kept |
| a share grows at its own end | 1.363 | kept |
| unfinished attempts count in a first round's pace | 1.367 | kept |
| a site that fetches far beyond its quota gives chunks up | 1.374 | kept |
| smaller blocks move when a site is very late | 1.387 | kept |

Several rules that the nights' ratios would have let go were saved only by other measures. Most rules pay something, so the count of conditions cannot be halved by deleting them.

## The site leader's job

It now has a `ledger`, from which the waiting chunks are derived, and a table of `blame` that says where a failed chunk goes next. Failed attempts used to stay in the list of attempts,
so every use of it had to filter them out. "Given up for now" and "no node may try it" were two functions that had to agree. They are now one row of the table, and a test
goes through all 248,832 histories of five events after a first failure.

## On the real lab

One series of each, alone on an idle machine of 32 cores, at shrink 50 and thin 10, every result correct. The targets are for medians of three.

| over the floor | first run | second | third | target | simulated |
| --- | --- | --- | --- | --- | --- |
| `few-shots` | 2.25 | 1.59 | 1.50 | 2.0, then 1.45 | 2.19, 1.53, 1.48 |
| `few-rounds` | 1.36 | 1.33 | 1.19 | 1.5, then 1.12 | 1.39, 1.13, 1.10 |

No real figure exists for the code before these changes: the script that measured it lost its output.

**The small inversion** took 3.76 s a step on that machine, against Dask's 1.46. The scheduler was not the cause. Python sent the user's whole environment with each
job, and every host fetched it again, although it had it unpacked. Hosts no longer do, and the comparison now leaves it out, since Dask's workers have theirs installed.
Over seven steps in turn the median is **0.88 s (0.82 to 1.11), against 1.39 (0.94 to 2.27)** for Dask's better way. Gridspan was the faster in every step, and sent 19 MB for Dask's 10.

## Still missed

- **`few-shots`' first run.** The two fast sites are busy with copies from the twelfth second on, and about a third of the shots need one. Pricing a copy by how long its shot has
  already proved to be gained 0.03, within the noise. Next: stop a losing copy as soon as the other attempt ends, and not when its output is saved.
  `--costs` gives 1.98, since the sites' speeds are still unknown.
- **Its later runs.** Longest first with free links takes 1.38. Next: let a slot wait for a longer shot that is on its way, as the schedule assumes.
- **`few-rounds`' later runs** are slower for real than simulated, and still move 2.2 surveys. The cause was not found. Real times include loading, which the fit takes for cost.
- **`remigration`'s second run** (1.185, and 1.160 in 0.3.0) has bergen's links full throughout, so it is a matter of bytes. Which bytes were added was not found.
- **`bad-night` at full size** takes 1,737, 1,734 and 1,956 s in three seeds, against 1,780. In the third, a costly stretch has only two samples, and one of them happens to seem ordinary.
  The 1,400 chunks before it are then neither thought costly nor in doubt, so their timings are ignored and some run last. Next: heed every timing within a stride of a costly stretch.
- **`long-shots`** is recorded at 1.067, and was 1.038. Most of that is chance: a run takes either about 1.04 floors or 1.07 to 1.08, and two of the three recorded seeds are now of the slow kind.
  Over 24 seeds the mean went from 1.047 (6ee5efc3) to 1.052, and the slow runs from five to eight, which so few seeds cannot tell from no change. All thirteen slow runs, and no other,
  have a late move: at about 44 s the plan sends a shot or two to halifax, whose slots are idle after their first round. A shot takes 40 s there, so it ends at 85 s and the other sites by 82.
  The first guess, that halifax starts too many of its own shots, was wrong. Why the plan thinks that move a gain was not traced. Next: judge the last round's moves by the list schedule,
  which counts the handover and the fetch, and record more seeds of this workload.
- **The size.** The scheduler, the site leader and the planner have 200 lines more than before, and 960 conditions for 975 (every `if`, `&&` and `||` outside their tests).
