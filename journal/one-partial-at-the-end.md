# One partial at the end

All figures are simulated, over the floor, with seed 0 unless said otherwise. The replicas' tiles were being improved at the same time,
so only figures in one row or one sentence may be compared.

**The problem.** With [shares in blocks](a-plan-that-pays-for-partials.md) a step of `steps` still took 1.44 floors, and 11 s of its 72 came after the last chunk.
A list of every upload, with its time, showed why. About 30 partials left in the last three seconds, where six sites need six.

- A block that moved went to the back of its new site's queue. So every correction of the whole job ended in the last round.
- With known costs a site ran its whole share longest first. All its blocks ended together, and the rule for early saves then sent them in pieces of 32, since it took a sibling to need as long as the partial had.
- A chunk that had just started was copied to an equally fast site. Its time left allowed for a long chunk, and its copy's did not.

## What each change gained

| change | workload | before | after |
| --- | --- | --- | --- |
| A large partial waits if its sibling is nearly done | `steps --thin 10`, partials of the later steps | 95 to 140 | 36 to 44, and once 103 |
| | their mean time | 1.317 | 1.311 |
| Only long chunks leave the order of their blocks | the same | 1.311 | 1.295 |
| Those two, and each site keeps one block, its **finale**, for its last round | `steps`, second step; its save | 1.454; 11.9 s | 1.335; 5.9 s |
| Blocks that move run first | `steps --thin 25`, first step, four seeds | 1.56, 1.56, 1.55, 1.52 | 1.39, 1.39, 1.56, 1.33 |
| | the second step, mean | 1.26 | 1.28 |
| Paces and costs are fitted to each other across runs | `few-rounds --shrink 50 --thin 10`, third run, three seeds | 1.150 | 1.117 |
| A copy gets the same allowance for a long chunk | the same, and `few-shots`, five seeds | | within 0.03 either way |
| A straggler is repeated once it needs half of the time left, not all | `bad-night --shrink 20 --thin 10`, seven seeds | 1.144 | 1.138 |
| A move pays for the pieces that it leaves | `few-rounds`, `long-shots`, `bad-night` | | no gain |
| Up to 4,096 fetches where slots use that many in a round trip, not 256 | a million chunks of 4 kB on the six sites | 1.416 | 1.076 |

The price on pieces is kept for the case that led to it: single chunks that were taken from luanda's last round left it 73 to 105 partials, and 30 to 45 s of saving.
That case came from the experiment with more costs, below, and was not run again.

## A costly stretch that looks like a slow site

In `league` chunks 18,432 to 19,200 cost 2.5 times as much, and were not known to until 187 s. A site measures samples against its own pace, and all that it had run was costly.
Its chunks moved to others as ordinary ones, and ran last. Now the largest site of ordinary pace times up to four of the samples of a site that has a short share and begins slowly.
The stretch was then known at 88 s. That did not move `league`'s last chunk, but took random league 3 from 1.137 to 1.072.

It failed twice first. A site threw away the timings of copies, which are usually long. And a site that was found slow before it had started any sample was never checked.
Then it took a dense night of 20 GB from 1.92 floors to 4.67: the copy was saved before luanda had combined its own, which left it nine partials of nine minutes each.
So it is not done where those partials would take longer than a chunk, and that night takes 1.95.

## What lost

- **Remembering 65,536 costs, not 16,384,** so that full-size `steps` could end with its short chunks. Placed one by one its second step took 1.365 for 1.335. Under the linear program two steps took 2.05 and 1.34.
  `gradient` at half size gained 0.01.
- **A finale for every share.** `long-shots` has under two rounds, and went from 1.041 to 1.055.
- **Settling the balance a round earlier,** at a quarter of the price. The first run of `few-rounds` went from 1.38 to 1.48 by the one, and `bad-night` from 1.14 to 1.175 by the other.
- **Waiting for siblings with small partials too.** A site then held 7.5 s of unsaved work, of the 6.7 that the shrunk night allows.
- **Rounding late moves up to a grain, and stealing nothing smaller,** was meant to thin out the end of `league-spot`. It is kept, but that night still sends 638 partials for 648.

## Many sites

On 64 sites in a full mesh (`night --shrink 80 --thin 5`) the longest step of the log's thread took 213 ms and the longest plan 1.2 s, on a crowded machine.
With flows refreshed for twelve sites a round they took 240 ms and 1.1 s: samples had shown the flows in a long step, but it was not the longest.
That was reading the job's record from the log, with every link in each of its samples. Fewer samples are now kept where links are many.
Nearly two thirds of that thread's time is the reducer's.

Names that compare as integers, fewer comparisons in the fetcher and another allocator took the simulation of `league-spot` from 182 to 100 processor seconds. The allocator is not part of the build.

## What is missing

- From a site's last chunk to its last upload, ten combines follow one another. That takes 2 to 3 s of a step, and 40 s of a dense night with partials of 2 GB. The plan does not count it.
- A site on thin links may still end with two partials, of which the plan counts one.
- `few-shots` needs oslo to take only short shots, in blocks of four. That makes 400 partials, which all end together.
- Each chunk is still fetched and dispatched by itself, so a real leader is limited long before the simulated one.
