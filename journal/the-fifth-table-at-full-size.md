# The fifth table at full size

**The questions.** What does a step's save wait for? What do bergen's slots wait for in `quick`? How long does `night` take under 0.7? Does the league save once its uploads wait their turn? Does a power cut during a large save lose anything?
One machine cannot hold these nodes, and thinning hides what grows with their number.

Each figure is one run. The kernel is paced, the tunnels run on the machines' own cores, and 7 to 20% of their time was stolen. Every result that was saved was checked, and was right in every cell. 1608871f is "the old build".

| workload | build | machines; cores | floors | required |
| --- | --- | --- | --- | --- |
| `league --scale 50 --shrink 4` | c56cb0b7 | 144; 528 | **1.14** | 1.25 |
| `league-gathers`, the same | c56cb0b7 | 144; 528 | **not finished:** 68% computed at 1.18 | 1.2 |
| `night` | dad1d184 | 118; 374 | **1.049** | 1.05 |
| `quick` | the old build; with 5ff677ff | 94; 278 | 1.31; **1.18** | 1.10 |
| `inversion`, later steps | the old build; with 5ff677ff | 94; 278 | 1.69 to 1.86; 1.74 and 1.86 | 1.5 |
| the same | the old build; dad1d184 | 118; 374 | 1.28 and 1.39; **1.45, 1.53 and 1.63, and later 1.24 to 1.31** | 1.5 |

`offsets` was not run again. `racetrack` has never run at full size: its staged survey of 400 GB needs larger cache disks than these machines have.

## `night`

| | |
| --- | --- |
| **saved after; over the limit of 1,333 s** | 1,397; **1.048** |
| the first chunk starts: half, 90%, the last of 84 machines | 21 / 64 / 68 s |
| the last chunk ends | 1,387 / 1,390 / 1,393 s |
| then the save takes | 4.5 s |
| slots up to the 90%: computing; the links into luanda; waiting for input; the last chunks; loading | 92%; 3.8%; 1.4%; 1.2%; 0.9% |
| GB that replicas and their store hosts wrote, for a result of 2 | 26, where 0.6 wrote 159 |

No chunk ran twice, and the last machines got chunks of the usual length. 0.6 took 1.09 on 94 machines, and was not run on these.

## The league is saved

| | |
| --- | --- |
| **saved after; over the limit of 627 s** | 713; **1.14** |
| the first chunk starts: half, 90%, the last of 100 machines | 13 / 17 / 24 s |
| the last chunk ends | 676 / 679 / 680 s |
| then the save takes | 32 s |
| slots up to the 90%: computing; the last chunks; waiting for input; loading | 92%; 3.2%; 2.8%; 0.7% |
| attempts beyond one a chunk, of 800,000 | 15 |
| GB of partials that left the sites; that log hosts took in | 5.1, where 69 did; 0.005, where they took 54 |

The last machines got chunks of the usual length. [Whole blocks](the-end-of-the-league.md) and [uploads that wait their turn](uploads-wait-their-turn.md) were run only together.
The aim of 1.1 needs 24 s less. The save takes 32 s where the simulator gives 11, and that was not traced.

## `league-gathers` gives way

It ran on the same daemons, straight after the league. It was given up at 742 s, with 68% computed and 39% saved.

- It kept the league's pace for two minutes. Then the gap between computed and saved grew steadily, to 29% of the chunks.
- Partials wait in their nodes' memory, and each of a machine's 120 to 135 nodes believes that it has the whole machine. The largest grew to 479 MB, where the league's took 226. **Machines ran out of memory,** 1,900 nodes stopped answering, and houston's survey could then not be read.
- Gateways sent 38 GB of partials for those 39% of a result of 20 GB, and relayed 274 GB, where the whole league relays 128.

So the memory is that of this way of testing, but the backlog is Gridspan's: **partials leave at about five times their part of the result, on links that also carry the survey.** Why was not traced. Nothing slows a site's kernels when its partials cannot leave.
[It was traced later](what-a-cut-costs.md): the factor is two to three, and most partials waited for their siblings and not for the links.

## `inversion` measured the machines

On 94 machines the old build's steps took 100, 89, 84 and 93 s, of which the save took about 11. [The fourth table](the-fourth-table-at-full-size.md) blamed two changes of the replicas. **That was wrong.**
The result was sealed 1 to 2 s after the last upload, and the wait was for oslo's nodes to add their partials up. With 83 nodes to four cores and 16 GB, a machine had no idle time, and as little as 35 MB free. After `quick` had run on the same daemons, 17 nodes were killed for want of memory.

With three quarters more machines for the nodes outside bergen:

| seconds; the limit is 50 | old: step 1 | old: 2 | old: 3 | dad1d184: 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| **saved after** | 73.9 | 69.4 | 64.1 | 72.3 | 81.2 | 76.7 |
| the model is read in | 5.6 | 14.7 | 9.9 | 3.2 | 3.0 | 3.2 |
| the first chunk starts: half, 90%, the last | 5.2 / 6.4 / 10.3 | 4.8 / 7.4 / 8.1 | 3.9 / 6.4 / 9.2 | 3.7 / 5.1 / 5.6 | 2.8 / 7.1 / 9.2 | 2.8 / 4.9 / 6.0 |
| the last chunk ends | 64 / 71 / 72 | 62 / 63 / 67 | 60 / 61 / 62 | 59 / 60 / 64 | 60 / 61 / 61 | 57 / 58 / 58 |
| **then the save takes** | 1.7 | 1.5 | 2.0 | **8.3** | **19.7** | **18.3** |
| slots up to the 90%: computing; loading; waiting for input | 71%; 7%; 6% | 79%; 5%; 9% | 82%; 4%; 8% | 83%; 5%; 4% | 82%; 5%; 4% | 86%; 4%; 4% |

The new build ends its chunks about 4 s sooner, **and its steps were slower.** In each, five sites had uploaded everything 3 to 5 s after the last chunk, and one was still adding: aberdeen once, and halifax twice.
halifax's nodes logged parts that did not come in time, and in the last step one of its machines reported that it was starved of processor time. That machine had a fifth of its time stolen, twice the site's mean.
So the likely cause is one slow machine that holds a piece of every block, and not the build. The two builds ran one after the other, and not in turn, so these runs cannot tell.

Half an hour later the same daemons staged the survey again, and ran four more steps. **They took 64.4, 65.3, 62.3 and 62.1 s,** with their last chunks at 58 to 61 s and saves of 2.8, 6.3, 4.0 and 2.6. So the long saves come and go on one build, though none of its seven was as short as the old build's three.

Either way it shows a weakness: **a partial on a slow host is waited for,** though its few chunks could be computed again in 4 s. After six seconds without an upload the scheduler also had two replicas pull 1.7 GB of whole partials, in vain.

## Power cuts during a save

dad1d184 ran `offsets --shrink 8 --thin 50`, with a result of 2 GB, on 21 machines with unshaped links. All five log hosts and all ten store hosts lost power at once, which drops what is not synced, and were started again.

| the power was cut | outcome |
| --- | --- |
| with 93% computed and 30% saved | done 24 s later |
| with all computed and 66% saved | done 25 s later; some chunks were computed again |
| a second after each of those jobs was done, while it was being fetched | that fetch and a new one gave the same bytes, right in every cell |

No operator was needed. The machines kept their boot, so this is not a test of a reboot.

## What stands in the way of each aim

| aim | measured | in the way |
| --- | --- | --- |
| `night` 1.04 | 1.049 | The model's way takes 20 s, or 63 to luanda, and the last round leaves slots idle for 19 s. A perfect schedule takes 1.034. |
| `quick` 1.10 | 1.18 | No chunk starts until its site has the whole model of 2 GB: 16 to 22 s, and 56 at luanda. bergen's kernels then run 86% of the time, on hosts of two cores that also serve the survey. |
| `inversion` 1.2 | 1.24 at best | 3 s pass before the first chunk, and 3 in the last ones. Nodes send each other 390 GB of partials in a step, and the slowest host then sets the save. |
| `offsets` 1.17 | 1.23 in the fourth table | The save takes 23 s, and the links allow 12. |
| `league` 1.1 | 1.14 | The save, as above. |
| `league-gathers` 1.2 | not finished | The partials' backlog, as above. |
