# Relays give credit

**The problem.** A relay whose queues were full dropped a segment and began a new generation of that edge, and every source then resent all that it had in flight there.
In one step of `inversion` at full size, relays dropped 10.9 GB. A league whose replicas had cables of 200 Mb/s put twice its bytes on the links.
Sources could not see such a queue, since every hop inside a site was taken to drain at 10 Gb/s: 37 MB before a thin cable counted as 30 ms.

## Options

| option | why, or why not |
| --- | --- |
| Resend only what was dropped | Not built. Every dropped byte has still crossed a link for nothing |
| Credit from hop to hop | Not built. One thin cable would hold up all that a neighbour relays, and relays in a ring could wait for each other |
| A window for each edge, counted by the streams' acknowledgements | Not built. Those are cumulative, so one lost segment keeps the credit of all that follow it |
| **Each relay gives each source credit, in the reports that it sends them anyway** | Chosen (`route/credit.rs`). A segment leaves only with credit at every relay on its path, and so never waits for any on its way |

Credit counts from the latest segment that the relay has seen, so a loss mends itself. Half of the free room is shared equally, and half by recent use.
A hop inside a site is measured by what its queue gives up while 1 MiB or more stands in it (`measure/hop.rs`). Nothing is sent to probe it.

## What each change gave

These are real routers in virtual time (`router/overload_tests.rs`). Six sites with links of 1 Gb/s, and the gateway itself, write to one store host as fast as they may.
The figures are of the seconds from 6 to 12, but for the drops, which count from the start.

| a cable of 200 Mb/s | read, in Mb/s | the worst source | the longest queue | segments dropped |
| --- | --- | --- | --- | --- |
| neither, as before | 27 | under 1 | 151 MB | 25,529 |
| measured hops alone, with twice the room | 177 | 3 | 142 MB | 1,122 |
| credit alone | 198 | 14 | 150 MB | 0 |
| **both** | **200** | **16** | **14 MB** | **0** |

With a cable of 4 Gb/s the first second carried 2,491 Mb/s before, with 500 drops, and 3,991 now.

At full size, one run of `offsets` with credit dropped nothing, and took 1.32 floors where the run before it took 1.26. It began a minute after a restart, and two links ran below their rates for 45 s.
That is as long as the retries after a first measurement take, and direct links need no credit. But **the cause was not traced.**

## Thin links

These are release builds in turn on 32 cores, with the three labs side by side, at `--shrink 20 --thin 25 --scale 4` and two seeds. Every cell was right.
The later build also has [the changes for long links](fast-long-links.md), and unrelated changes to placement and saving.

| floors | 7c116ad8 | f7051516 |
| --- | --- | --- |
| `ring` | 1.085, 1.083 | 1.094, 1.092 |
| `lossy --mtu 1500 --tcp cubic` | 1.118, 1.109 | 1.116, 1.118 |
| `bad-night` | 1.156, 1.180 | 1.215, 1.186 |

**`ring` is 0.6 s slower in both runs, and `bad-night` 4.8 and 0.6 s.** The slots waited no longer for the busiest links, and luanda computed 362 to 384 chunks against 371 to 379.
The worse `bad-night` lost its time in its last chunks. Which change costs the time was not traced.
An earlier pair of `ring` at a load of 228, of which the later build was only lightly optimised, took 1.36 and 1.62 floors. Eight labs at once all ran out of time, old and new alike.

## Wrong guesses

- **That all the free room could be given at once.** Sources then queued 158 to 200 MB before the cable had been measured, and streams that stand still for 4 s are resent.
  A relay now gives 32 MB, and twice what it has passed on in the last half second. The flood is 88 MB.
- **That an estimate should fall gently.** A quarter in each 100 ms gave the 200 MB above, and falling at once after 50 ms the 158.
- **That a host's stalls would trap the estimate.** With a stall of 100 ms in every 500, the best of the last four slots carried 1,397 Mb/s and the last slot alone 1,329. It raised the flood to 123 MB, and was a few lines that were not kept.
- The kernel's buffers of a hop followed the estimate at first. They are what bridges a stall, so they no longer do. That was reasoned, and not measured.

## What is left

- `crowd`'s rate has not been set against what its slow gateway can carry.
- Credit is no hard bound. Each source may begin with 4 MiB, and shares shift while bytes are on their way. The tests saw 1.13 times the room, with the gateway's own bytes. At twice the room a relay still drops.
- A near source gets more than a far one while credit binds: 2,852 of 3,935 Mb/s in one of the tests.
- A stream that starves for 4 s behind higher priorities is still resent by a timer. That may be the 0.6 to 0.8 GB that store hosts resent in `offsets`.
- *Relayed* in a job's table includes the hop between a gateway and its own store hosts, at both ends of a link. So "half of the gateways' bytes were relayed" did not mean detours.
- In `offsets`, gateways sent 23 GB of probes, and in `quick` 64. Pings on a busy cable are slow, and a visit then sent all sixteen. It now ends after four if the traffic at either end explains them. That has not been measured at full size.

## The tests' bounds on the queue

`overload_tests.rs` allows 20 MiB behind the thin cable, and 192 MiB when the cable and the reports stop together. Neither figure has changed in the history. They were reviewed by reading, and not by measuring again.
The first lies well between the 14 MB seen and the 142 to 151 MB without credit or without measured hops. The second is one and a half times the relay's room, where 1.13 was seen, and it is loose:
what guards that test is its check that nothing was dropped.
