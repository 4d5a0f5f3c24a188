# Long runs

**The problem.** [At full size](the-second-table-at-full-size.md) the nodes of `inversion` sent each other about 640 GB of partials in each step, and their daemons took over 40 cores.
A run was at most one round, and a node has one slot, so every sum fetched one of its two parts. One partial crosses for each run, so the cure is fewer runs.

All figures here are simulated. Those at a tenth of the nodes count transfers and not bytes, since thinning makes neighbours overlap less.

## What was built

- **A run is kept for a node before its chunks arrive.** Where links bind there is never a stock from which to cut one.
- **An idle slot has only a run's head fetched.** The other chunks get deadlines from the node's pace, and are fetched the earliest first. So the first round starts as soon as it did.
- **Chunks of a run that have not arrived are reported as unstarted,** or the plan would take their links for free.
- **A run is at most 0.7 of the rounds that the site's share has left, at most 8 rounds, and no longer than needed** to bring a slot's partials down to 350 kB/s. It is halved when its chunks turn out to be costly.
- A free slot waits for its next chunk for a twentieth of a chunk's time, and then takes another run. Idle nodes take from others' long runs only when nothing else is left.
- **Long runs need known costs,** which means an earlier job on the survey or the user's word, and a result that the site's links send in an eighth of the time that is left. So `night`, `offsets` and most first steps have none.

| `inversion` at full size, second step, seed 0 | floors | GB between nodes | the busiest gateway decides for |
| --- | --- | --- | --- |
| runs of one round | 1.10 | 638 | 4.4% of a core |
| long runs | 1.11 | 351 | 8.7% |
| the same without the rule on the result's size | 1.11 | 329 | 8.5% |

Thirteen rounds allow little more: a node's runs are about 8, 2, 2 and 1, because the share's last part must stay free to move between sites.

## The options

`inversion` at a tenth of the nodes has 3,850 transfers with runs of one round, and takes 1.09 to 1.11 floors.

| part of the remaining time | transfers | later steps, floors | first step, two seeds | `offsets` |
| --- | --- | --- | --- | --- |
| 0.5 | 2,450 | 1.10 | 1.10, 1.10 | 1.12 |
| **0.7** | 1,990 | 1.09 to 1.11 | 1.10, 1.28 | 1.12 |
| 1.0 | 1,700 | 1.10 | 1.12, 1.23 | 1.15 to 1.17 |

The late first steps are those in which the costly stretch is found after runs have been cut from it.

- **Long runs while costs are being sampled.** At full size the first step moved 344 GB in 1.13 floors, and `offsets` 454 GB for 545 in the same time. But `steps` took 1.62 for 1.41, and `bad-night` 1.150 for 1.146.
  Runs of 0.3 of the rounds spared `steps`, saved only a tenth of its bytes, and still cost `bad-night` 0.015. Rejected.
- **No halving of costly runs:** every first step took 1.23 to 1.34. Halving has a price: the halves may move to another site, and each then costs two uploads.
- **No rule on the result's size:** `racetrack` took 1.58 for 1.41, since its links stood idle until the first runs ended. With the rule it takes 1.43.
- **No bound of 8 rounds:** `salt` went from 1.04 to 1.12, and `link-drop` from 1.08 to 1.10 with 1,006 uploads for 430.
- **Runs of 8 for every job with large outputs:** `night` moved 3.6 GB for 8.7 (shrunk). But its sites held 13 to 29 s of unsaved work where 6.7 is allowed, since nothing of a run can be saved until it ends, and every night lost about 0.005.
  **So `night` gets no long runs.** Its outputs cost a slot about 0.4% of a core. A bound of two saving intervals was tried in place of the rate, and still left luanda at 7.5 s.
- **Changing to another run at once** when the next chunk is late: oslo broke about half of its runs in `offsets`.
- **Idle nodes taking halves of runs at any time:** they did so in the first moment, while the other heads were being confirmed. Without it there were a tenth fewer transfers.
- **A wrong guess.** Interrupting a run for a sample or a costly chunk did not cure the late first steps, and was not kept.

## What was left alone

- **Where the other combines happen.** Two partials on two nodes cost one transfer whichever way it goes, and it already goes to the larger. Hosts would matter only where several nodes share one.
- **A connection for each combine.** The two nodes are a new pair almost every time, so a pool would rarely have one.
- **Tiles of a cropped model.** A run's chunks share most of theirs. A node's next run is the next in the site's order, and not the nearest, because the back of the share has to stay whole.
