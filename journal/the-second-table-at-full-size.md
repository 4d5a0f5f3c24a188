# The second table at full size

**The questions.** Does `inversion` leave its [6.5 floors](where-the-time-goes-at-full-size.md) once hosts trade tiles among themselves, and what does it wait for then? And does `offsets` save its result while it computes?
One machine cannot say: it holds a fifth of the nodes, and thinning hides all that grows with their number.

**The smallest clusters that answer them.** Seven machines with two cores each try the scripts. The 3,000 nodes need 35 machines' memory. To compare with the first table, the gateways, log hosts and store hosts stay as they were.

That makes 94 machines with 278 cores, shaped to `halvard.toml`, with packets of up to 60,000 bytes. Up to 85 nodes share a machine, traffic goes through tunnels on the machines' own cores, and the kernel is paced.
Each column is one run. **The figures are now [Gridspan's own](a-table-for-every-job.md)**, from `scripts/deploy/host`. The limit is the floor. Every result was right in every cell.

## `inversion` with tiles kept once a host: d1f5067b

**It takes 2.5 floors, where it took 6.5. The gateways no longer bind. The nodes' partials, and a late save, do.** Staging took 7 minutes, and is not timed.

| | 089e1c8a, step 1 | step 1 | step 2 | step 3 |
| --- | --- | --- | --- | --- |
| **saved after; ratio to 50 s** | 325; **6.5** | 130.9; **2.62** | 124.0; **2.48** | 123.1; **2.46** |
| the first chunk starts: half, 90%, the last of 60 machines | 15 / 92 / 105 | 20 / 21 / 21 | 6 / 8 / 8 | 8 / 10 / 10 |
| the last chunk ends | 292 / 318 / 323 | 115 / 121 / 123 | 84 / 99 / 119 | 96 / 102 / 107 |
| then the save takes | 2 | 7.3 | 4.5 | 15.6 |
| slots up to the 90%: computing | 16% | 45% | 55% | 53% |
| loading chunks onto their nodes | | 16% | 18% | 18% |
| waiting for input, with no link full | | 24% | 7% | 7% |
| nothing left to start | | 11% | 20% | 20% |
| a chunk at oslo: typical; the slowest 1% | | 3.2; 5.3 s | 3.1; 4.7 s | 3.1; 4.7 s |
| computed and saved, at about 85 s | | 84%, 0% (at 91 s) | 100%, 31% | 100%, 12% |
| hosts busy, and stolen: gateways | 36% | 37%, 13% | 35%, 12% | 36%, 11% |
| nodes | 39% | 51%, 10% | 49%, 10% | 48%, 10% |
| waiting for disks, in any role | 0.1% or less | 0.2% or less | 0.1% or less | the same |
| GB sent by all gateways; of that the model | 711 | 108; 4.4 | 104; 3.7 | 106; 3.9 |
| GB written to nodes' disks | 538 | 18 | 8 | 6 |
| **GB of partials sent by nodes** | | **647** | **631** | **624** |
| GB of partials that left the sites, for a result of 0.2 | | 6.0 | 6.9 | 6.7 |

- **Nearly every output crosses a socket.** 40,000 outputs of 16 MB are 640 GB. A node has one slot, and is not given a run of neighbouring chunks, so each sum fetches one of its parts. That is ten times the survey.
  The nodes' daemons took 44 to 47 cores. Some of those bytes stay within a machine here, and would not with one node a host.
- **Saving begins when computing is nearly over.** Nothing was saved in the first 70 s. In steps 2 and 3 all but a few chunks were computed after 85 s, and the job took 38 s more.
- **The last machines were last because they got chunks late,** at 104 to 117 s, and of the usual length. Two of the six were running a chunk again. In step 2, 315 chunks had two to four attempts. No daemon warned of anything, and the cause was not traced.
  My first guess, that costly chunks had been left to the end, fits only step 1's last hosts.
- **The first step's kernels start after 15 to 21 s, and bergen's start last,** although the model lies there.

## `inversion` on two later commits

**Both are slower: 2.8 to 4.0 floors. Whether the code or the machines made them so is not known.** The machines were the same, but twice as much of the gateways' time was stolen, up to 66% on one of them.
d1f5067b was not run again afterwards, which would have told. That is the first thing to do.

2961209d adds the reading of the model by all of its site's gateways, packed rows in partials, tiles that are made fewer times, and reports that hold only changes. It ran after a restart, on the caches of the first runs.
bc192d94 adds the changes for overloaded gateways. It ran on empty data folders and a new stage.

| | 2961209d, step 1 | step 2 | step 3 | bc192d94, step 1 | step 2 |
| --- | --- | --- | --- | --- | --- |
| **saved after; ratio** | 197.8; **3.96** | 188.1; **3.76** | 198.8; **3.98** | 140.7; **2.81** | 188.9; **3.78** |
| stolen: gateways; nodes | 26%; 12% | 31%; 12% | 24%; 14% | 18%; 16% | 20%; 15% |
| the first chunk starts | 22 / 32 / 46 | 13 / 22 / 48 | 15 / 16 / 16 | 12 / 16 / 16 | 17 / 19 / 19 |
| the last chunk ends | 137 / 151 / 164 | 131 / 140 / 142 | 136 / 154 / 157 | 131 / 134 / 135 | 116 / 117 / 118 |
| **then the save takes** | 33 | 45 | 41 | 5.5 | **70** |
| slots up to the 90%: computing | 35% | 38% | 35% | 39% | 46% |
| loading chunks onto their nodes | 10% | 15% | 14% | 12% | 16% |
| waiting for input, with no link full | 36% | 26% | 27% | 37% | 27% |
| nothing left to start | 17% | 11% | 17% | 3% | 3% |
| GB of partials sent by nodes | 623 | 634 | 636 | 635 | 645 |
| GB of partials that left the sites | 9.5 | 12.0 | 12.5 | 4.7 | 10.1 |
| GB relayed by gateways | 41 | 42 | 41 | 21 | 42 |
| GB dropped by relays | 0 | **10.9** | 0 | 0 | 0 |

- **The save follows the partials that leave the sites.** It took 4.5 to 16 s in the four steps with up to 7 GB, and 33 to 70 s in the four with 9.5 GB or more. The result has 0.2 GB. Stolen time does not plainly explain more bytes.
- **The late chunks are gone at bc192d94.** The machines ended within 4 s of the median one, and a step had 54 and 203 extra attempts.
- **The first kernels start no sooner in a later step,** at 17 s against 6 to 8. One machine had shown a gain from reading the model on all gateways.
- **A second `stage` of the cached survey had not ended after five minutes** on 2961209d, and was stopped. No link carried anything, and the main thread of bergen's leader took 92% of a core.
  It was probably confirming the 43,000 cached chunks one by one. The jobs after it may have paid for the same.
- The table blamed "the links out of luanda" for 8 s of the last step. Those links carried partials, and no input. It takes the site that sends the most for the survey's holder, which is wrong in such a job.

## `offsets`: bc192d94

**It took 1.94 floors, where 089e1c8a took 1.32 on other machines. It does save while it computes, but its slots wait far longer for input.** The cause was not traced, and 089e1c8a was not run on these machines.
As much of the gateways' time was stolen as in the first table, so this should be taken for a regression until a run shows otherwise.

| | 089e1c8a | bc192d94 |
| --- | --- | --- |
| **saved after; limit; ratio** | 281; 213; **1.32** | 413; 213; **1.94** |
| the model is on the host | 7 / 11 / 11 | 10 / 12 / 12 |
| the first chunk starts | 8 / 11 / 12 | 11 / 13 / 16 |
| the last chunk ends | 265 / 267 / 269 | 388 / 397 / 399 |
| then the save takes | 12 | 13 |
| saved of computed | 4 chunks, 20 s before the end | 14% of 37% at 162 s; 69% of 96% at 370 s |
| slots up to the 90%: computing | 77% | 52% |
| waiting for chunks | 14% | 42%: 20% for the links out of bergen, 8% for other links, and 14% with no link full |
| hosts busy: gateways; nodes | 37%; 24% | 35%; 21% |
| stolen: gateways; nodes | a fifth | 20%; 16% |
| GB into and out of all gateways | 270; 290, on their interfaces | 270; 300, of which 140 were relayed |
| GB written by replicas and store hosts | 76 | 94, of which the log hosts wrote 0.9 |
| GB of partials sent by nodes | | 569, for a result of 16 |

Kernels ran for 75% of the time at bergen, 48% at oslo and 27% at luanda. No chunk was run twice. The last machines got their last chunks, of the usual length, at about 375 s.
Store hosts sent 67 GB while chunks were crossing, so one guess is that the result now competes with the survey for the links.
Fetching the result at bergen took 79 s, where it took 177. All 4,000,000,000 cells were right.

## What was not run, and what it cost

The cluster was held for 66 minutes, or 308 core-hours. `quick` was not run. Thirteen minutes of the cluster were lost to the second `stage` and to a mistake: I moved an export's folder away, and Gridspan rightly refused jobs until it was put back.
A second workload needs a survey folder of its own, or its job is refused for having lost the first one's files. `scripts/deploy` does not provide that yet.

## A control for `offsets`, on one machine

`gridspan bench` with `--shrink 5 --thin 10 --seed 1`, on 32 idle cores, three times each in turn. The floor is 42.7 s, and every run was right.

| commit | floors | GB on the links |
| --- | --- | --- |
| 089e1c8a | 1.228, 1.181, 1.176 | 27.9, 27.9, 28.3 |
| b85bf809 | 1.171, 1.193, 1.173 | 28.2, 28.1, 28.0 |

So at a tenth of the nodes there is no regression. The 1.94 needs the full size or those machines, and is neither reproduced nor explained. The next step is both commits in turn on one set of machines.
