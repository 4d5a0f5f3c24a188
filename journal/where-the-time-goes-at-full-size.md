# Where the time goes at full size

**The question.** How far from their limits are the harder workloads, with every node present, and what do the machines wait for? One machine holds neither the nodes nor the surveys. These are measurements of 089e1c8a.

**`night` is near its floor, and nearly everything harder is not. The simulator does not see why.**

Each figure is one run on separate virtual machines, with real files, new data and a paced kernel. Every job that ended was right in every cell.
Phases and slots' time come from the kernels' own records, and the rest from each machine's counters.
The machines were noisy: a fifth of the gateways' processor time was stolen, and traffic went through tunnels.
On these links plain TCP got 1,880 Mb/s out of bergen, of a nominal 2,350, and Gridspan's chunks 2,030. So part of the excess of the first three is the machines'.

## Halvard's six sites: 3,000 nodes on 94 machines

There were two or three gateways a site, and five replicas with three store hosts each. The limit is the floor: a fluid on the nominal links and nodes.
Phases are in seconds, for half, 90% and the last of the 60 compute machines.

| | `night` | `quick` | `offsets` | `inversion`, first step |
| --- | --- | --- | --- | --- |
| what it is | the main job | kernels ten times as fast | a 16 GB result from 64 GB | a staged survey and a cropped model |
| **saved after; limit; ratio** | 1,453; 1,332; **1.09** | 596; 488; **1.22** | 281; 213; **1.32** | 325; 50; **6.5** |
| simulated | 1.04 | 1.04 | 1.12 | 1.10 |
| the model is on the host | 16 / 56 / 56 | 24 / 57 / 57 | 7 / 11 / 11 | by tiles |
| the first chunk starts | 19 / 58 / 60 | 25 / 58 / 61 | 8 / 11 / 12 | 15 / 92 / 105 |
| the last chunk ends | 1,441 / 1,443 / 1,445 | 585 / 591 / 591 | 265 / 267 / 269 | 292 / 318 / 323 |
| then the save takes | 8.6 | 5.2 | 12 | 2 |
| slots up to the 90%: computing | 89% | 22% (26% at the limit) | 77% | 16% |
| waiting for a first chunk | 2% | 5% | 3% | 11% |
| idle between chunks | 8% | 72% | 14% | 68% |
| idle after their site's last start | 2% | 2% | 7% | 5% |
| processors busy: gateways; nodes | 34%; 23% | 33%; 32% | 37%; 24% | 36%; 39% |
| waiting for disks, in any role | 0.1% or less | the same | the same | the same |
| GB into and out of all gateways | 984; 1,113 | 451; 523 | 270; 290 | **106; 711** |
| GB written by replicas and store hosts | **159, for a result of 2** | 81, for 2 | 76, for 16 | 27, for 0.2 |

**There is no long tail. Machines wait,** and for these things:

- **`night`.** Luanda waits for its links, as it must. Oslo idled 9.5% of the time, which is most of the excess over the 1.04 that 0.5 took on other machines, without store hosts.
  After the job bergen→aberdeen was estimated at 534 of its 1,000 Mb/s. The model took 16 s to reach its own site's hosts.
- **`quick`.** Bergen's links were 90% full. Bergen's own slots idled 13% of the time between chunks, though their input is at their site; the cause is not known.
- **`offsets`.** Oslo idled 25% of the time, while bergen's two fast links ran at 73%. **Only 4 of 31,810 computed chunks had been saved 20 s before the end.**
  Fetching the result at bergen took 177 s, which is 0.7 Gb/s.
- **`inversion`.** **Each site's leading gateway sent 63 to 141 GB, for a model of 0.4 GB,** and the other gateways 5 to 18. Nodes wrote 538 GB to their disks.
  Each node keeps its own tiles, and only one node a host trades them, so the others ask the leader. **Up to 85 nodes shared a machine, which makes this far worse than one node a host would be:**
  on one machine, the same cause gives 3.0 floors, and 1.6 with a node to each host, against 1.16 simulated. A leader's interface carried 1.5 to 3.5 Gb/s.
  Aberdeen and delft started their first chunks after 104 and 92 s. The second step had computed 80% after 350 s, and was cancelled.
- **A lost site.** `offsets` again, with oslo cut off and frozen for good at 195 s: saved after 359 s, with the same bits. **All 8,029 chunks that oslo had finished were computed again.**
  Had they been kept, the other sites needed about 300 s (derived).

A gateway took about 9 core-seconds for each GB that came in. Some store hosts logged "cannot reread a piece" hundreds of times within a moment, just after two jobs were removed.

## The league: 24 sites and 12,000 nodes on 144 machines

`league --scale 50 --shrink 4`: 48,200 slots, 800,000 chunks, and a floor of 627 s. Each site had one gateway, which shaped its own links. Round trips were set between eight regions, and were 2 ms inside each.
The records of one of bergen's five compute machines were lost.

All 24 gateways had joined within 4 s, and all nodes about a minute later. **The job was given up at 1.63 floors, with 85% computed.**

| | |
| --- | --- |
| first chunk starts | 7 / 10 / 15 s |
| chunks a second, in each 100 s; the floor needs 1,280 | 660, 930, 800, 880, 940, 930, 780, 460, 250, 280 |
| slots | computing 54%, idle between chunks 43% |
| houston, the largest site and a holder | Its slots computed 13% of the time. It ran 19,450 kernels for 8,577 different chunks. It offered 400 to 3,300 of its 4,800 slots, and the scheduler lost it again and again |
| its gateway | Half of that machine's time was stolen, and the daemon had 1.3 of its 8 cores. It held up to 6,000 descriptors, with 9,000 closed connections waiting. Uploads failed 1,381 times with `NotFound` |
| the end | The job was waiting for houston's files: "timed out". 12,715 chunks had crossed twice |
| all gateways | 480 GB in and 942 out, for an 80 GB survey and a 0.4 GB model |
| **log hosts** | **291 GB in, for a result of 0.4 GB;** their store hosts sent 299. One log host grew to 4.4 GB |
| nodes | wrote 393 GB |

So one slow gateway did not merely slow its site in proportion: the site threw finished work away, and then starved the sites that its survey fed. The chain of causes has not been traced.
Gateways' first measurements of themselves were far too low, such as 250 Mb/s in at houston and 28 at gdansk, and the first plans were built on them.

The same workload thinned a hundredfold takes 1.12 floors on one machine. **Thinning hides all that grows with the number of nodes.**
