# The queue on the way back

**The problem.** One of three `ring` nights never ended, and others took 1.31 and 1.09 floors. [An earlier attempt](the-ring-that-collapsed.md) found
that a low estimate proves itself. The plan was to hand the links to a controller that somebody else maintains, if one did as well.

## Three other controllers

They are in the commits "Try kernel TCP under its own congestion control" and "Try QUIC under quinn's own congestion control", where `GRIDSPAN_CARRIER` chooses one.
Neither was tuned, and neither can yield. TCP had 3 to 32 connections for each pair of gateways, 16 or more without BBR, and one for control.

Nights are in floors, at `--shrink 20 --thin 10`, on 32 cores, two labs at a time. Each figure is one run, and every result that came was right.
Brackets mean that the machine was short of cores: there were three labs, or its host took cores away. Those vary too much to rank anything.

| | `ring` | `night` | `lossy --mtu 1500 --tcp cubic` | another's CUBIC beside chunks; beside spare bytes (193 Mb/s alone) |
| --- | --- | --- | --- | --- |
| ours, before | 1.133 | (1.322) | 1.107, 1.119, 1.167, (1.223) | [108; 192](sharing-a-link.md) |
| kernel TCP, BBR where allowed | 1.261, (1.537) | 1.086, (1.287) | (1.255) | 31; 79 |
| quinn's BBR | (1.770) | (1.406) | (1.154) | 0.3; 0.2 |
| quinn's CUBIC | (over 2.2, stopped) | (1.096) | (over 2.2, stopped) | not run |
| ours, mended, without the stamps | (1.316, 1.319) | (1.115) | (1.245) | |
| **ours, mended** | 1.121, 1.133, 1.140, (1.146, 1.324, 2.208, and one stopped at 2.2) | 1.081, 1.102, (1.138, 1.176) | 1.082, 1.090, (1.155, 1.220, 1.294); before the third fix below, 1.178, (1.737) | 112; 190 |

Three of the `lossy` runs had the old and the mended side by side, and the mended won each: 1.090 to 1.107, 1.082 to 1.167, and 1.155 to 1.223.
Ours, mended, took (1.113, 1.249) on `uplinks` and 1.186 on `bad-night`. The others were not run there.

Sharing decides it: another transfer is to keep a third of a link, and beside six or more BBR flows it keeps a sixth. Kernel TCP is otherwise a serious rival.
It matched ours on `night`, with two thirds of the gateways' processor, and may well be the way to faster links if it is given a way to yield.

## What was wrong with ours

Three loops fed on themselves. Each was found or shown in virtual time (`measure/tests`), except the last.

1. **A queue on the way back counted as the sender's own.** The law settles where `rate × (queue - 3 ms)` is the bytes that a pair aims to keep queued, and those are at most
   12 ms of its own rate. So behind 15 ms of somebody else's queue there is no such rate but zero. A full thin way back keeps 9 to 17 ms. Every 10 ms a packet of bulk now
   carries a stamp, and the receiver answers with its own clock (`measure/one_way.rs`). In virtual time a link stays over 97% full behind 150 ms on the way back.
   On `ring`, the lowest 15 s of three estimates rose: vale to upland from 404 to 484 of 500 Mb/s, upland to tarn from 322 to 379 of 400, ridge to quay from 80 to 97 of 100.
2. **On a short, lossy link the ceiling rose by a part of the estimate,** and the window took 0.3 ms for a queue. A link that had recovered from 30 to 1,000 Mb/s carried 91
   after 15 s. A ceiling that meets no queue is now dropped, and the window's threshold is at least 1.5 ms. From a thousandth of its rate, each link of the test is over 90% full in 15 s.
3. **Two links that left headroom seemed to share an uplink,** which bars detours. That is inferred: luanda was 31% busy on `lossy`, with oslo's link to it idle. Once they no longer counted, it was 59 to 61%.

**A wrong first form.** The window grew by its own pace times the queue on the way back. That made the pace follow the delay twice over, and a link of 5 ms swung and carried 93%.
It now grows by what is being delivered.

**A wrong guess.** The first chunks began 2 s later with the stamps, and they were blamed. Runs without them began as late.

## What is not shown

- **The night that never ended was not reproduced,** with the old controller or the new, except that a starved machine made one run too slow. The first loop would explain it,
  since an answer of over 8 KiB waits for a frame of 256 KiB at 0.5 Mb/s. But the one quiet night of the old controller was as quick as the new ones.
- It was set aside until it had been soaked. [Three more quiet nights of each](control-always-passes.md#on-a-quiet-machine) took 1.09 to 1.11 floors.
- Twenty nights running were not done, `night` and `bad-night` miss 1.05 and 1.17 beside another lab, and nothing was run on separate machines.
- Clocks that drift hide queue at their own rate until it next drains: 20 parts in a million are 1.2 ms a minute. That was tried only in virtual time, for a minute.
