# Partials that are passed on as they arrive

**The problem.** After [results that cross once](results-that-cross-once.md), three simulated nights still missed their targets, and the targets
on real processes had never been measured. A partial had three framings and loops of its own, and every step of its way waited for the whole of the one before:
combine, upload, copy, copy again, draft.

## What real processes took

One run each at 6ee5efc3, on an idle machine of 32 cores. `big-image` and `rework` shared it.

| | measured | target | simulated at that scale |
| --- | ---: | ---: | ---: |
| a step of `gradient`, shrink 20, thin 100 | 23 s | 10 | 9.3 |
| `big-image`, shrink 40, thin 50 | 70.9 s | 43 | 39.8 |
| `rework`'s second run over its first, shrink 20, thin 10 | 10.55 / 78.7 = 0.134 | 0.15 | |
| the 96 dense shots | 133 MB | 250 | |

**I expected the way back to be the cause, and it was the way out.** The logs showed that `big-image`'s model of 1 GB took 68 s to read from its own export, and the slots were
46% busy. A shrunken model has tiles of 64 KiB, and the source read it in blocks of that size: each with a request, a file opened, and two waits for the disk's threads in turn to hash it.
Tiles now have up to 512 KiB before an array gets more than 2,048 of them, and the hash reads eight blocks ahead.

Reading that code showed a cost that no workload has, since their models have one axis. A tile of a cube has rows in dozens of blocks, each of which was read and checked whole.
For a model of 40 GB that is about 48 bytes read for each byte cut, by count. Tiles are now cut in groups of 16 MB that share their blocks.

The gigabytes on the links are no riddle. At that scale the simulator too puts 5.6 to 6.6 GB on them in a step: about 30 partials of 25 MB, each uploaded once, copied three times, and often relayed.

## How a partial travels

| option | why not |
| --- | --- |
| a request for each tile, with the partial's version in its name | A version must then be kept alive between requests, while the node wants to combine it in place. It would let a broken transfer resume, but the fabric already resumes across a cut link. |
| the file as it is, with its index last | Nothing can be checked until the end, so a replica would pass on bytes that may be damaged, and must read the file again. |
| **one `Get`, with the index first** | chosen |

The index has a checksum for each block. So all blocks are of one attempt, each is checked as it comes, and a replica can serve the front of a file whose back is still to arrive.
The price is that a node cannot send a partial while it is still making it, since the index is not yet known.

An upload is still pushed, as an answer that nobody asked for. Telling the replica to pull would add a round trip of up to 150 ms to the end of every small job.

A replica lists what is arriving beside what it holds, and the others copy both. The danger is a copy that waits on an upload that has stalled, while the site has sent the partial elsewhere.
So an offer is withdrawn after three seconds without bytes, which ends its copies. A copy at background priority is never offered.

## What each change gave

Simulated. The first table is at shrink 4 and thin 8, times four, as the mean of four seeds. Each row is against the second, unless it says otherwise.

| seconds | `gradient`, second step | `big-image` | `dense` |
| --- | ---: | ---: | ---: |
| before | 181.5 | 1,620 | 1,544 |
| **replicas pass partials on as they arrive** | 176.9 | 1,588 | 1,544 |
| **uploads go last to a reducer whose site's links are half full** | 178.6 | 1,558 | |
| the same, only at nine tenths | 178.1 | 1,569 | |
| twice the grain | 176.9 | 1,579 | |
| twice the grain, and no least number of blocks for a site | 201.2 | | |
| leave early for the end's sake at 1.5 outputs' size | 176.6 | 1,597 | |
| or when the sibling will take a quarter of the time left | 176.9 | 1,599 | |
| twice as many copies at once | 176.9 | 1,589 | |
| a congested site sends every copy itself | 177.3 | 1,648 | |
| no reserve reducer | 176.2 | 1,586 | |
| read ahead with a window of 32 MiB, and not 16 | | | 1,495 |
| with 64 MiB | | | 1,491 |
| **with the window of the needed fetches** | | | 1,494 |

The variants were environment variables, and were not committed.

**`dense` was not about partials at all.** I guessed that copies and relayed uploads wasted the survey's links. Counting what left the holder showed 3 GB of those, and 9 GB of capacity
unused before the link dropped. Sites were reading ahead, and a window of 16 MiB did not fill routes with a relay.
I first gave both kinds of fetch one window, as in the tables below. On a shrunken `remigration` the second run then fetched 0.113 surveys where it had fetched 0.100, and a test failed. So the wide window is now only for a share
that is 512 times as large. That costs `dense` 8 s, and it ends at **1,502 s**. The test's seed then fetches 0.092, but two other seeds fetch 0.155, against 0.105 at 6ee5efc3, so the window is not the only cause.

**`big-image`** sent oslo's partials to bergen, its nearest reducer, and from there they left over the very links that carry the survey.

## Three more changes, at full size

Simulated, seed 0 unless two figures are given. Each row includes those above it that are in bold.

| seconds | `gradient`'s three steps | `big-image` | `dense` |
| --- | --- | ---: | ---: |
| before | 220, 189, 180 | 1,616 | 1,540 |
| **replicas pass partials on** | 200, 180, 177 | 1,591 and 1,593 | |
| **the order of reducers, and the one window** | 195, 181, 176 | | about 1,494 |
| **a node combines the parts that have come while it fetches the rest** | 195, 178, 175 | 1,564 and 1,583 | 1,491 |
| a site ends with the back half of its largest block (357fa82d) | 224, 180, 178 | | |
| **reducers leave drafted partials apart** | 194, 178, 171 | | |
| as landed, with other changes of the same day (fecff70c) | 194, 178, 173 and 198, 177, 173 | 1,551 and 1,592 | 1,494 and 1,495 |
| target | a median of 175, **missed** | 1,580, **met in one seed of two** | 1,490, **missed** |

The recorded ratio of `long-shots` went from 1.037 to 1.050 with the node's combine, for a reason that I did not find.
`rework`'s second run takes 125 s (target 160), and `bad-night` took 1,822 before the last two rows. Without `--crop`, `gradient`'s median step is 235 to 247 s in three seeds,
against a target of 235; it was 235 before.

**The last combine.** A site's last chunk has about ten siblings on the way up the tree, each as large as an output. The node fetched them all and then combined them. It now fetches the lowest first, and
combines those while the others come, which also takes the memory of a few parts and not of ten.

**Ending with one block** did what it was meant to: the time after the last chunk fell from 23 s to 15-18. But the last chunk came 10 s later. A small block in mid-run needs a whole box of the model at once, and
the slots probably waited for it.

**Combining on a reducer** was meant to leave the end little to read. Since there are drafts it does the opposite: the parent is a new partial, so all its tiles are made again, just as the last partials arrive. It is now done only
to spare another reducer a copy, or if it frees three quarters of the room.

**Where the rest goes.** After `gradient`'s last chunk every reducer takes in about 4.5 GB at 2.1 Gb/s: one partial from each site, and three or four from blocks of 512 chunks that even the shares out. I would next
lay the caches out so that each site's share is one stretch that ends with its largest block. `dense` has 18 s after its last chunk, of which the collector's last pass takes 4 and the copies of its result 6; those could overlap.
While the collector's site sends the survey, the five-minute copy of its partials starves at background priority, so they stay on one replica and on the nodes.

## On real processes afterwards

One run each at fecff70c, on an idle machine of 32 cores. Every result was correct.

| | before | after | target |
| --- | ---: | ---: | ---: |
| `gradient`'s three steps | 23 s | 18.3, 16.9, 18.6 | 10, **missed** |
| `big-image`, with the lab on one disk | 70.9 s | 52.4 | 43, **missed** |
| the same in memory | | 48.0 | |
| the 96 dense shots | 133 MB | 186 | 250 |

- **`gradient` is bound by the machine.** Its 32 cores are 90% busy throughout a step, half of that in Linux. In 7 s they would have to read, check and decrypt 20 GB of chunks, hash the survey again, cut 13 GB of boxes and
  emulate the links. The slots look slow, so the plan moves chunks, and 9 to 11 GB cross. 0.3.0 took 14.3 s with a whole model, so cropping costs more here than it saves.
  I would next let a kernel map its box from the host's tiles when the box is one run of bytes.
- **`big-image`'s last chunk ends at 42 s.** On a disk, four replicas then share one device for their syncs, which takes 8 s. In memory the end takes 1.1 s, but in that run the model took 5 s to read, against 1.7.

**On separate machines** (25 of four cores, with `halvard`'s links; shrink 10, thin 50; a build from just before 9d167b21) the three steps took 40.0, 32.0 and 31.8 s for a floor of 13.7, and each was correct in all 100,000,000 cells.
The result was saved about a second after the last chunk, so the time goes into feeding the slots. Oslo's caches must serve its nodes 7 Gb/s, and one such machine moves about 4 in all. That was not measured apart.

**A three-dimensional survey** (`scripts/survey-in-3d`, one run on a busy machine): 256 shots on 16 lines, with a model and an image of 92 MB and boxes of 3.7 MB. The five other sites took in 248 MB of the model with `--crop`
and 461 MB without. In all 1,807 MB crossed the links against 2,091, and most of that is the image: overlapping partials, each copied to four replicas.
