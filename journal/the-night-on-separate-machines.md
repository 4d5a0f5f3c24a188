# The night on separate machines

**The question.** Do the mended link controller, the plan in blocks and the tiles hold at full size? One machine cannot say: its links have no jitter, and it cannot hold 400 GB or run 3,000 nodes at their true rate.
[The last rewrite of the fabric](the-ring-that-collapsed.md#why-it-was-taken-out-again) looked good on one machine, and starved luanda on many. The goal is 1,390 s for a floor of 1,332.4, right in every cell.

**The smallest cluster that answers it.** The survey needs 24 disks, and the other 2,500 nodes 26 machines. With 14 gateways and 5 replicas that makes 69.
They had 222 cores. The links were shaped to `halvard.toml`, with packets of up to 60,000 bytes, and the kernel was paced.

## The first night

It ran at 85254210, which has the controller, the plan in blocks and the first tiles. It took **1,401.7 s, or 1.052 floors**, and all 500,000,000 cells were right. The goal is missed by 12 s, and 0.4 took 1,396.9.

**The fabric holds.** All five links into luanda were full whenever I looked, and it computed 11,680 chunks, as in earlier nights. 27 of the 30 link directions were estimated within 12% before the job. No gateway took over 494 MiB.

| where the 69 s went | |
| --- | --- |
| The near sites began at 20.5 to 23.4 s, and luanda at 56.3. | One of bergen's three gateways read the whole model, at 800 Mb/s, beside its part of the survey. The holder's disk gave over 1 GB/s. |
| The sites ended between 1,389.4 and 1,395.9 s. | The last round of 38-second chunks. |
| The save took 5.5 s. | 0.4 took 1.7 s. |

## Does saving grow with store hosts and gateways?

One machine cannot say, since all its hosts share one disk and its cores, and it cannot cut a host's power. The smallest cluster has three sites, each with three gateways, a log host, three hosts of nodes and ten store hosts.
Ten are needed for a result that is larger than a machine's whole disk, since only 8 GiB of each loses its unsynced writes.
That made 51 machines with 138 cores, at a782a0aa. The links were not shaped, and each machine's network carried 1 to 3 Gb/s. A kernel wrote 60 MB of cells that cannot be compressed, a sixth of which overlap the next chunk's.

| gateways a site | store hosts a site | result | submit to saved, every run | Gb/s of result |
| ---: | ---: | ---: | --- | --- |
| 1 | 1 | 3 GB | 29.3, 22.3 s | 0.8, 1.1 |
| 3 | 3 | 9 GB | 40.8, 34.7 s | 1.8, 2.1 |
| 3 | 10 | 9 GB | 27.5 s | 2.6 |
| 3 | 10 | 35 GB | 86.5 s | 3.2 |

**It grows, but less than in proportion:** three times the hosts gave twice the rate. The last chunk of the 35 GB ended after 10 s, so nearly all of the time is the save. What limits it was not found.

**It survives.** Within 3 s of `wait` returning, one site lost power for good, and so did every store host of the other two, which were started again. The third replica had not finished its copy, so one whole copy was left.
All 8,750,000,000 cells were then right. They were fetched in seven ranges, at 2.8 Gb/s. A fetch of the whole into a pipe failed after 80 s, since it first fills a temporary file, and no machine had the room.

One store host of thirty had joined and was given nothing in two jobs.

## The second night

It ran at a53ed70a, on new machines of the same sizes and a new survey. It took **1,389.5 s, or 1.043 floors**, and all cells were right. That meets the goal by half a second, in one run, and earlier nights of one build differed by 12 s.

The near sites began at 15.6 to 16.0 s, now that a site's hosts take the model from all of its gateways. The sites ended between 1,383.2 and 1,387.8 s, and the save took 1.4 s, now that every large result is made in tiles.
The model's start is still twice what the links need.

## The third night

**The question.** The controller now [takes arrival times from the kernel, and counts jitter as noise](links-that-stayed-slow.md). Does it still fill luanda's links on machines whose paths really jitter?
The cluster is the same as for the first night.

It ran at 38377d3e, on 69 new machines with 218 cores and a new survey. It took **1,395.4 s, or 1.047 floors**, and all cells were right. **That misses the goal by 5 s.**
One run cannot say whether the 6 s since the second night are the build's or chance.

**The controller holds.** After 43 s luanda's five links carried 292 of their 300 Mb/s, and it computed 11,776 chunks. 25 of the 30 link directions were then estimated within 12%. The others, which carried little, were 15 to 24% low.
The sites ended between 1,387.3 and 1,391.7 s, and the save took 3.6 s.
