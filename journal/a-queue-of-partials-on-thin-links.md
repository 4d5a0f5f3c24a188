# A queue of partials on thin links

All figures are simulated, over the floor, with seed 0. **The changes on this page are on the branch `thin-sites-priced`, and are not part of 0.5:** they make some nights on other topologies much slower.

**The problem.** `night --thin 10` with a dense result of 20 GB takes 1.95 floors. Its last chunk ends at 1,528 s, and the job at 2,875.
A list of the uploads showed why. Luanda's 800 chunks lay in blocks of 32, 512, 128 and 128, and each block's partial needs 544 s on its links. The plan counts one partial for each site.

## What each change gains

1. **A thin site's share is settled first.** Its blocks are put in a queue, each from the time at which it is computed, and the share is cut at the round number that ends the job soonest.
   The linear program then shares the rest among the other sites. With this, a site keeps no finale if a round is shorter than a partial's way. Those two were not timed apart.
2. **Whole blocks move for nothing.** A move had to spare eight times what a partial takes, so oslo and delft stood idle for a fifth of a floor while bergen worked. But a whole block is one partial wherever it runs.

| | before | the first | both |
| --- | ---: | ---: | ---: |
| dense 20 GB, `--thin 10` | 1.948 | 1.419 | 1.405 |
| the same at `--shrink 10` | 1.571 | 1.444 | 1.452 |
| `gradient --thin 4`, three runs | 1.504, 1.243, 1.237 | 1.424, 1.229, 1.210 | not run |
| `few-shots --shrink 20`, three runs | 2.213, 1.822, 1.754 | the same | not run |
| `steps --thin 10`, the worst later step | 1.244 | not run | the same |

No figure of `workloads/ratios.txt` moves, and the `seeds` and `nights` suites pass.

**The second change was a wrong guess,** as far as these runs show: it gains 0.014 in one and loses 0.008 in the other. It relieves bergen, but oslo ends nearly as late and keeps all its blocks.
It also takes a share's ragged end for one block, where that may be several. It was dropped.

## On other topologies

The first change was to be taken as it was. But `ring` with a dense result of 8 GB (`--shrink 20 --thin 20`, five seeds) went from 2.01 to 2.62 with it.
A site kept one sample of a block and gave away the rest in eight pieces, and thin sites passed blocks to each other.
So two rules were added: each block that a site passes on costs a partial's time, and no share is settled if thin sites have over 35% of the power.

The random nights here are 70000 to 70047 at `--shrink 20 --thin 30`, each with a dense result of 1, 2 or 4% of its survey. The rules were chosen on the first half. All the variants are on the branch `trials-for-thin-sites`, or on `trials-for-partials`.

| | before | only the rule for finales | only the settled shares | both | both, and the two rules |
| --- | ---: | ---: | ---: | ---: | ---: |
| dense 20 GB, `--thin 10` | 1.948 | 1.565 | 1.409 | 1.419 | 1.419 |
| `bad-night`, dense 8 GB | 3.105 | 1.758 | 2.137 | 1.946 | 1.761 |
| `ring`, dense 8 GB, seed 0 | 1.833 | 1.890 | | 2.876 | 1.890 |
| 21 nights of the first half, mean | | 2.83 | | 2.92 | 2.73 |
| the 24 of the second half, mean | 2.25 | | | | 2.12 |
| night 70038, two to four seeds | 1.169 | 1.300 | 1.240 | | 1.300 |
| night 70025, two or three seeds | 1.611 | 1.837 | 1.676 | | 1.884 |

The second and the last column, and the fourth below its first row, also have [two other changes](where-the-last-tenth-goes.md).
Of the 24 nights that were not tuned on, twelve got quicker and eight slower. No night may get slower, so it stays out.
In 70038 a site that waits for its link has short rounds, loses its finale, and ends 12 s later. The settled shares with the two rules, and with finales as they were, should be tried next.

**Dense results are far worse on thin, uneven topologies than on the six sites:** seven of these nights take over four floors under every variant that was run.
In 70004 one site sends thirteen partials over 260 Mb/s, most of them the pieces of split blocks. Nights 70003 and 70013 had computed everything, but were not saved when the simulator's limit ran out.
They were run only with the rule for finales, and whether they would have ended was not checked.

## The limits that are left

- **A site's last combines follow one another.** Each level of the tree moves and adds 20 GB on one node, so a site's last partial leaves five or six minutes after its last chunk. That is about a quarter of the floor.
  Sharing a combine among nodes, by tile, would shorten it.
- **Luanda still sends a block of 32 chunks by itself,** which takes the place of a large one.
- **`gradient`** ends its last chunk at 153 s, for a floor of 137. Oslo begins only at 16 s, and six partials leave in the last seconds.
- **`few-shots`** is bound by the price of its partials. For the third run the plan found ends of 92, 84, 79 and 72 s, whose partials take 1.5, 15, 28 and 127 s one after another. It chose 84 s, and the job took 87. The goal needs 80.
  Running the small blocks of a fast site first might let them leave before the end. That was not tried.

## Other nights, without these changes

| | over the floor |
| --- | --- |
| fifteen new leagues with faults, `l1000` to `l1014`, at `--shrink 10 --thin 20 --rough-floor` | a median of 1.079, from 1.041 to 1.150 |
| `league-spot --shrink 10 --thin 20` | 1.207, with 560 chunks of 20,000 computed again |
| `bad-night --thin 5` | 1.127 |
| `big-image --thin 20` | 1.165 |

In the two worst leagues, `l1003` and `l1008`, two or three sites end about 10 to 15 s after most of the others.
Why `league-spot` and `few-shots` are quicker than the 1.32 and 1.89 that were measured earlier was not looked into.

Seed 4355971096, whose jobs took too long to end, now passes. Its cause was not found, and the seed may only give another schedule than it did.
