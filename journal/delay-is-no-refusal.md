# Delay is no refusal

**The problem.** `ring` starved its largest site, and [the first cure](the-ring-that-collapsed.md) had to be taken out. Its traces had shown
the cause: a window that follows delay shrinks for any delay, and what the shrunken window delivers becomes the link's estimate.

The tests' model link could not show that, since all its delay was queue. It was given two other kinds. *Jitter* is an extra of up to
J ms that holds for a spell of about 150 ms. *Standing* delay is what the other direction's own queue adds, 8 ms. That alone reproduced
the collapse, in a test that runs in seconds. The lab has the same jitter now (`--jitter-ms`).

## Designs, in the model

Two pairs of gateways for 60 s. Each cell is the part of the link that was used, and in brackets the lowest estimate, both in percent.

| design | 200 Mb/s, 28 ms: jitter 30 | jitter 60 | standing 8 | 500 Mb/s, 145 ms, 1% loss: jitter 30 | standing 8 | TCP keeps, of 200 Mb/s |
| --- | --- | --- | --- | --- | --- | --- |
| the window alone, as it was | 74 (37) | 42 (5) | 76 (73) | 91 (69) | 79 (74) | 55 |
| A: tolerate 30 ms of queue whenever the link falls short of its estimate | 99 (93) | 82 (43) | 98 (86) | 96 (81) | 95 (82) | **20** |
| B: **keep to the estimate until the link refuses it** | 99 (100) | 88 (52) | 98 (100) | 97 (100) | 97 (100) | 54 |

**A** is five lines, and was dropped for three reasons. It takes whatever TCP gives up. Its window grows during a spell of jitter and overflows the
buffer afterwards, losing up to 3.5%. And its estimate still creeps down, since each small loss becomes the new reference. Neither A nor the
variants below were committed: they lived only in the model.

**B** (`measure/guarantee.rs`) leaves the window's law alone, so a clean link behaves as it did on the full-size night. Beneath it lies a *rate*: 97% of
the estimate. A rate cannot build a queue on a link that carries it, so it needs no delay to steer by. Only a *refusal* lowers that rate or
the estimate: heavy loss, or a queue of over 30 ms that stands for 200. A probe raises the rate by 30% a round whatever the delay, and the prober
retries every link on which the guarantee is overruling a delay. So a low estimate is disproved even if the delay never goes.

The same rate replaced the competition's trials and its second window. Behind a long queue it keeps 45% of the link's best for as long as the link
delivers that. A link that has fallen does not, and a competitor's link does. `measure/` went from 76 constants to 69.

## What went wrong on the way

- **Pacing always by the rate, with a loose window,** doubled the queue on clean links, from 7 ms to 12-19. The rate now binds only while it is above the window's.
- **Each pair's part was at least an equal one,** so the parts of a thin link added up to more than the link. The guarantee uses what each pair has delivered.
- **The share kept from a competitor grew against our own queue** on a link of 1 Mb/s, to a mean of 167 ms. It grows only while it is what the link delivers.
- **Cutting at once on a long delay** cut to the dip that a jump in delay makes. Waiting 200 ms costs a link that halves 2 to 5% of three seconds' packets, where it cost none.
- **Headroom without its fine threshold** was tried three ways, to make short lossy links immune to jitter too. TCP kept only 63 to 75% of its rate, against the promised 80.
  Headroom stays. Its ceiling now stops where one TCP transfer has room, by Mathis's law. With 10 ms of jitter such a link is 74% used, where it was 39.
- **Headroom's ceiling could not be disproved either.** It follows the link's best rate, so a low first probe held a link of 100 Mb/s to 36. Probes now lift it.
- **The control connection's smoothed round trip** showed 10 to 20 ms of queue on idle links once its acknowledgements were delayed. It is no longer used: an idle link has no queue.

## The price

In buffers shorter than the jitter that is excused, TCP gets less than it did. On 200 Mb/s and 28 ms it keeps 37% of a 35 ms buffer (was 54) and 10% of a 20 ms one (was 41).
Loss that comes with a queue is therefore believed for a second, without which those were 12 and 2. A link that falls to 30% behind a buffer of a whole second
now has 400 ms of queue for some seconds, where it had 20.

## Two more changes for `ring`

A far link's queue may be longer by a quarter of the time that its news takes, and TCP has a lane for each 750 kB in flight, not each 1,500. Both come from cd56c4ee, whose
journal has their figures. They were not measured apart this time.

## On real processes

All at shrink 20 and thin 10, and correct in every cell. This time separate machines came first: 25 of them, with 60,000-byte packets. Their links cannot be lopsided,
so each had the rate of its busy direction both ways.

| separate machines | 6ee5efc3 | with the guarantee |
| --- | --- | --- |
| `ring` | not done after about 1.6 floors, twice | 1.093, 1.087, 1.103 |
| `ring` over TCP | | 1.116, 1.104 |
| `night` | 1.078, 1.074 | 1.089, 1.068, 1.078 |
| luanda's chunks in it, which its full links decide | 1,192, 1,186 | 1,216, 1,184, 1,204 |

On one machine of 32 cores, two labs side by side took 20 to 24 cores, and its host kept them waiting. The time that it stole decided more than anything else:

| seconds stolen in the run | nights |
| ---: | --- |
| 2 | `ring` 1.104; `night` with three gateways of 1,000 Mb/s 1.104 |
| 19 | `uplinks` 1.086; `many-faults` 1.143 |
| 100 | `ring` with seed 7802 1.117; `lossy` 1.362, before probes lifted the ceiling |
| 126 | `ring` over TCP 1.201; `ring` with 30 ms of jitter 1.262 |
| 227 | `ring` 1.259; `night` 1.171 |

In the slow runs of `ring` tarn was 65% busy and the others 85%. In the one with a trace, the first probe had put vale to upland at 79 of 500 Mb/s, and that took 12 s of the job to disprove.

## The first probe

That trace sent me back to the model, which had only ever been given jitter after its first measurement. First estimates of 500 Mb/s, 145 ms and 1% loss, with 30 ms of jitter, in percent of the rate and over twelve seeds:

| | worst | median |
| --- | ---: | ---: |
| as in the runs above | 2 | 4 |
| a probe ends only at a long queue or a refusal, and grows faster beyond the old estimate | 3 | 13 |
| and loss with a queue is no sign of a competitor in a probe, or before the usual loss is known | 17 | 103 |

My first guess, slow growth, was the lesser cause. With 60 ms of jitter the median is still under half. A probe that finds 30% more than was known is now always followed by another.
These changes, and probes lifting headroom's ceiling, came after the runs above. With them `night` was run once more, on other separate machines: 1.097 floors, 1,224 chunks at luanda, and 321 core-seconds. `ring` was not.

On one machine, two labs side by side, with those changes. One run each:

| seconds stolen in the run | nights |
| ---: | --- |
| 4 | `night` 1.095; `ring` with 30 ms of jitter 1.139 |
| 4 | `scripts/deep-nights` seed 1: 1.074, simulated 1.049; seed 2: 1.085, simulated 1.041 |
| 102 | `ring` 1.133; `lossy --mtu 1500 --tcp cubic` 1.122 |
