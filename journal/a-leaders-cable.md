# A leader's cable carries about two copies

**The problem.** All of a site's traffic went through its leader. With 16 ranks at one site and one at another, and every cable as slow as the
link (200 Mb/s), an Alltoall of 4 MB a rank took 7.2 s against the stock Open MPI's 0.29. The leader took even the site's own blocks, one
rank at a time. It also sent a broadcast to four children, and received a reduction from four.

That lab is harsher than a real site, whose cables are ten times as fast as its links. But at 500 ranks the leader received nine copies of a
reduction, which leaves 1.1 of its 10 Gb/s.

## What each change gave

4 MB on that lab, in seconds: the medians of three to five runs **on a busy machine** (loads of 37 to 100 on 32 cores). The cables bind, and one copy takes 0.16 s.
The first two figures before are of 0.6.0. The others were taken with the changes above them in place.

| change | call | before | after | stock |
| --- | --- | ---: | ---: | ---: |
| blocks go from rank to rank | Alltoall | 7.2 | 0.28 to 0.39 | 0.32 to 0.43 |
| the way down is a chain or a tree of two or four, by predicted time | Bcast | about 1.0 (half of 8 MB's 2.05) | 0.39 | 0.78 |
| ranks take turns to add | Reduce | 0.84 | 0.48 | 0.84 |
| | Allreduce | 1.15 | 0.67 | 0.94 |
| | Reduce_scatter | 1.30 | **0.77** | 0.44 |
| a site's own blocks go round a ring | Allgather | 0.66 | 0.24 | 0.24 |

- **From rank to rank.** The vendor moves a site's own blocks, on a tag of their own, while the bundles move. An all-to-all's other blocks get a
  stream for each pair of ranks, if no site needs over 512. Each block's length still travels in a bundle. Otherwise a sender and a receiver that
  disagree on it could choose different ways, and wait for ever.
- **Taking turns.** The order is the combine tree's, so only the place of each merge may move. In a batch of eight stripes, neighbours swap halves three times, and the
  leader then collects seven: 15 stripes for 8, at any size of site.
- **The ring.** Followers send their own blocks to the leader in turn, one each step, and the leader sends each stripe to the other sites as it comes.

## Designs that were not built

| design | why not |
| --- | --- |
| each inner node of the combine tree at a rank of its own | Two copies too, but a rank must send its next values before its last have been merged. That needs a second order of messages between the same ranks. |
| the root of the tree rotates from stripe to stripe | With blocking sends each stripe still waits for every level in turn. |
| the leader adds nothing | Its cable would carry one copy, but a batch would take 23 stripes' time where it now takes 15. |
| the vendor's Alltoallv for a site's own blocks | It needs a communicator for each of the program's, and cannot run beside the bundles. |

## What is left

**Reduce_scatter takes 1.75 times the stock MPI's time** there. The leader receives 1.9 copies from its site and one from the other, and only then sends the blocks down.
Sending them down meanwhile would leave 2.8 copies, against the stock's 2.6. Only several leaders a site would do better.

Gather and Scatter vary from 0.15 to 0.33 s and from 0.29 to 0.80, where the stock takes 0.16 and 0.28 to 0.51. I suspect lost packets when fifteen ranks use one cable at
once, since the slow runs are about 0.2 s slower, which is TCP's least timeout. That was not traced. Calls of 64 KB take 10 to 40 ms under both, too little to compare on that machine.
