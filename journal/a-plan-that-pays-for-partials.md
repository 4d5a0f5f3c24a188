# A plan that pays for partials

This work was begun too early: known wrong answers were still listed, and those come before speed. It was paused for that
reason, and what is missing is at the end. All figures are simulated, over the floor, with seed 0 unless said otherwise.

**The problem.** Knowing the chunks' costs made jobs slower. `steps --thin 10` took 1.84 floors in its first run, and 5.37 and
5.86 in the next two, with 2,200 partials. Single chunks went to the slot that ended them soonest, and each split its block.

## What each change gained

The changes are cumulative, in the order in which they were made.

| `steps --thin 10`, three runs | | | | partials of the third |
| --- | ---: | ---: | ---: | ---: |
| before | 1.835 | 5.373 | 5.858 | 2,340 |
| shares are mended in the largest aligned blocks that meet a deadline, and partials queue | 1.835 | 2.524 | 2.851 | 940 |
| dispatched chunks take their slots, and a change must gain 4% and half of its partials' time | 1.835 | 2.432 | 2.564 | 734 |
| a cached survey is spread over the gateways (with a price on backups, which did nothing here) | 1.355 | 1.458 | 1.476 | 186 |
| running chunks have their costs, first paces count by degrees, and paces are remembered whole | 1.355 | 1.384 | 1.419 | 96 |
| backups as they were | 1.369 | 1.384 | 1.395 | 97 |

At full size `steps` has too many chunks to be placed by cost. Spreading the cache took it from 2.29, 2.18 and 2.12 to 1.46, 1.37
and 1.41. With everything it takes 1.48, 1.40 and 1.44, of which 9 to 11 s are the save.

## Wrong guesses

- **That `steps` was slow for its partials.** Oslo's slots were all taken and computed for a quarter of the time. Staging had put the
  whole cache on the leader, whose 10 Gb/s fed nodes that need 32. A pace counts only the kernel's time, so the plan kept finding
  oslo late, and the moves made the partials. The plan still cannot see such a limit.
- **That a good first plan is enough.** For `few-rounds --shrink 20` it had 51 partials, and the job sent 590. Later plans saw
  dispatched chunks as idle slots, took the longest chunks for ordinary ones, and believed the first chunk to end.
- **That all backups should queue for their pieces.** First runs lost: `few-rounds --shrink 20` went from 1.465 to between 1.58 and 1.64, and `few-shots`
  from 2.21 to between 2.23 and 2.52, in several forms of the rule. Second runs need it: without the queue at the straggler's own site,
  luanda saved for 60 s and `few-rounds` took 2.02 in place of 1.24. So it holds only where costs and paces were known.
- **That the remembered paces were good.** One was 1.7 times too slow. Moving single chunks had hidden that. Checking paces against chunks
  that a faster site ended took the later runs of `few-shots --shrink 50 --thin 10` from 1.63 and 1.53 (three seeds) to 1.54 and 1.47 (four).
  The old plan had 1.55 and 1.47. `few-rounds` has 1.24 and 1.12, and had 1.31 and 1.12.

A doubt of 2% for 5%, half the price of a split, and trusting new paces five times sooner each moved those four figures by under 0.03.

Twelve fresh nights (`random 12 --first 100010 --uneven --shrink 50 --thin 10`, at the table's fifth row) went from a mean of 1.92 to 1.86
for few shots, and from 1.53 to 1.35 for few rounds. Three got slower, the worst u100018, from 1.77 to 1.97. Its sites share an inner
link, and this plan sees only each route by itself and the sources' ways out.

## Many sites

On 64 sites in a full mesh (`night` at `--shrink 80 --thin 5`, against the compute bound) the longest step of the log's thread was
230 ms with flows on an index, and 140 ms once reports and backups were linear in the sites. The longest plan took 1.1 s.
The simulator had charged 35 s for such a plan, and now charges about what was measured. These times are from a crowded machine, and
from a build whose sets of chunks were sorted vectors and that left out the leaders' assertions. That simulated nearly three times as fast, so the product is slower.

## What is missing

- [The partials of the last round](one-partial-at-the-end.md) were dealt with afterwards. u100018 then took 1.81, and each of the twelve nights was quicker with its costs known than in its first run, which also had no caches.
- The program is not warm-started: the solver changes one limit at a time, and a new deadline changes all.
- The reducer scans all links for each partial, and the log recomputes round trips at each tick.
