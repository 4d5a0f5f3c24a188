# Dense results behind thin links

**The problem.** Random nights in which every chunk writes all of a result of 1, 2 or 4% of the survey took a median of 2.3 times their limits. Three of 24 had not ended after ten floors.
[Earlier attempts](partials-behind-thin-links.md) all changed the shares. But in a third of the bad nights, most of the time went by after the last partial had arrived.

All figures are simulated and over the limit, with one seed. The nights are `d70000` to `d70023` at `--shrink 20 --thin 30`. The rules were chosen on these.
A night with faults moves by a floor or more under any change.

## Three causes

1. **Tiles were dealt by the links into the replicas.** In d70005 the work lies at one end of a chain, and most replicas at the other. So the slices of 24 partials crossed 70 Mb/s, where one sum would do.
2. **Shares follow the linear program closely,** which makes three to ten blocks a site. It charges a site one partial.
3. **A finale is one round,** so a site's last two blocks end together, and their partials queue.

## What was built

- **Owners by their routes** (`planner/tile_owners.rs`). Tiles are dealt in 48 stripes, each to the replica whose routes from the partials and to the reducers are then least loaded. The tree's order is untouched, and so are the bits.
  A site without a replica sends to the one from which the slices reach those owners soonest.
- **The largest block runs last,** all of it, where a partial outlasts a round.
- **Few blocks** (`planner/few_blocks.rs`). The tree is dealt from its root against a deadline, with each site's partials in a queue. Fourteen deadlines are priced, and the present shares stay unless one is 5% cheaper.

| | before | owners, finales and rounded boundaries | and few blocks | as built, without rounded boundaries |
| --- | ---: | ---: | ---: | ---: |
| d70000 | 1.22 | 1.22 | 1.21 | |
| d70004 | 4.95 | 3.45 | 3.14 | |
| d70005 | 3.82 | 1.20 | | 1.40 |
| d70009 | 1.67 | 1.63 | 1.31 | |
| d70010 | 1.95 | 1.43 | 1.43 | |
| d70011 | 1.80 | 1.35 | 1.22 | 1.23 |
| d70015 | 1.40 | 1.41 | 1.29 | |
| d70016 | 2.36 | 2.09 | 1.43 | |
| d70017 | 2.69 | 1.65 | 1.30 | |
| d70018 | 1.33 | 1.29 | 1.29 | |
| d70021 | 2.27 | 1.83 | 1.60 | |
| d70022 | 5.18 | 3.02 | 3.32 | 2.46 |
| the mean of these but d70005 | 2.44 | 1.85 | 1.69 | |
| `ring` with 8 GB | 1.81 | 1.48 | 1.48 | 1.48 |

Owners and finales were not timed apart. The time after the last partial shows the owners' part: 2.7 limits to 0.16 in d70005, 2.4 to 0.6 in d70007, and 0.8 to 0.08 in d70014.
With no finale at all, the second column's mean over 15 nights was 1.91 for 1.86. `bad-night` with 8 GB took 213 s without few blocks, and 160 s with them throughout.

**On 16 fresh nights,** `d71000` to `d71015`, the mean is 1.59 and the worst 2.70. That one had not ended after ten floors before, and the other 15 went from 1.81 to 1.51.
Three got slower: d71002 from 1.69 to 1.91, d71010 from 1.22 to 1.29, and d71001 by 0.02.

## What was tried and not kept

| | measured |
| --- | --- |
| A grain twice as coarse, and as few as three blocks a site | 1.855 to 1.848 |
| Charge each site two partials in the linear program | 1.855 to 1.863 |
| Round the boundaries between holders to a 32nd of the survey | With few blocks, d70004 3.14 against 4.27 and d70021 1.60 against 2.10, but d70022 3.32 against 2.46. It must be done before an output's size is known, so it would change every job with several holders |
| Slow each site in `few_blocks` by as much as the linear program leaves it idle | Its ties are arbitrary, so the tree was dealt anew again and again: d70011 sent 116 partials for 38 |
| The same rules where only the largest outputs cover half of the result | `seabed` 1.494 to 1.525 |
| Fetches as quick as they would be alone, and free | d70022 4.69 |
| Few blocks after a site has come back | d70006, whose holder is cut off three times, took over seven limits, against 3.7 before and about 4 without. `bad-night` gains from them, though: 160 s against 226 |

The variants were environment variables, and were not committed.

## What stands between this and the aims

**A mean of 1.4 and a worst of 2 are missed, and so is 1.45 for the dense `night`,** which went from 1.64 to 1.67 at `--shrink 10 --thin 10`.

- **In `night` the nodes bind.** Taking in a whole result for each chunk makes the last chunk end at 1.22 limits. A site's last combines then follow one another for about 0.2 more. Sharing a combine by tile was not built.
- **In d70004 one partial takes 0.9 limits on the thinnest link,** and a site's first, blind round is already a partial. Computing such pieces again elsewhere would be nearly free, but a site cannot be told to drop finished work.
- **A partial that has reached its own site's replica leaves the plan's queue,** although its slices have yet to cross. When that replica is cut off for a moment, its site sends all such partials again.
- **A ledger by sets for integers was not built.** A partial's name is a node of the tree in every file, message and check.
- **Partials do not yet wait on their nodes when room is short.**
