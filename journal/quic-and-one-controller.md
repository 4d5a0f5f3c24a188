# QUIC, and one controller for each link

**The problem.** A meter, a pacer, a brake, a prober and an uplink finder sat on the kernel's BBR, which was
restarted every eight seconds. On separate machines thin links were overdriven, and without BBR a lossy night
took 1.66 floors. Each mechanism fought a loop in the kernel that it could neither see nor set.

## Three designs

1. **TCP under the pacer and the brake** (last in b03de40).
2. **QUIC under our own controller** (9c95ca6). Kept.
3. **TCP under that same controller.** Kept for where UDP is blocked, since it needs no mechanism of its own.

The fabric alone on 12 machines of 2 to 4 cores, with `halvard.toml`'s links, 60,000-byte packets and 0.1% loss
into luanda. Bergen feeds all sites for 30 s, about 2 Gb/s. One run each, on builds just before 9c95ca6; design 1
was 1d64ce9, which uses one gateway a site where the others use two.

| | 1: TCP, pacer | 2: QUIC | 3: TCP, controller |
| --- | ---: | ---: | ---: |
| luanda got, of 300 Mb/s | 239 | about 300 | 293 |
| bergen's estimates at the end, worst error | +8% | -10% | -2% |
| resent on bergen's link to luanda | not counted by link | 0.5% | 2.6% |
| silences | 0 | 0 | 0 |
| bergen's cores for each Gb/s | 0.15 | 0.33 | 0.28 |

Whole nights on one idle 32-core machine, shrink 20 and thin 10, two labs at a time except where marked. The
planner also changed between the two commits.

| | b03de40, TCP | b00bf26, QUIC |
| --- | ---: | ---: |
| `night` | 1.069 | 1.056 |
| `night --mtu 1500` | 1.063 (alone) | 1.063 |
| `lossy --mtu 1500 --tcp cubic` | 1.292 | 1.073, 1.072, and 1.137 on a starved machine |
| bergen's cores for each Gb/s: `night`; with `--mtu 1500` | 0.53; 0.44 (alone) | 0.66; 0.89 |
| lines in the fabric without tests; of them in `measure/` | 6,265; 780 | 7,752; 1,109 |

With one planner, on 23 separate machines, that shrunk night took 1.19 floors under design 1 and 1.074 under 2.

**Why QUIC.** It wins wherever links are thin or lossy, and asks nothing of the kernel. It costs more processor
and more lines. There are fewer mechanisms but not less code: the pacer, the brake and the restarts are gone, and
the estimate is read from the controller's work; the prober only decides when to pad, and the uplink finder stays.
Sharing with other traffic and the timetable are new, and are in the count.

## Choices inside it

- **quinn's state machine, and not its runtime or its controllers.** Its Cubic has TCP's trouble with loss, and its
  BBR is unmaintained; neither was measured. While its window is full it also holds back acknowledgements and control
  frames. So its window is set out of reach, and ours limits what it is *given*. Resent packets are bound by the pace.
- **Delay and not loss** (FAST TCP's law). It keeps the queue short for consensus, ignores random loss, and pairs
  of gateways on one link or one uplink share it without talking. Loss counts only far above the link's usual.
- **A stream for each bulk frame.** On one stream, 1% loss at 150 ms would stall delivery all the time. Not built.
- **Sessions still begin over TCP.** That keeps one path for identity, revocation and noticing a death, and makes
  the fallback the absence of an upgrade.
- **A socket for each connection,** so that the usual 208 KiB of buffer is not shared by all links. The `lossy`
  runs above were built to ask for no more than that.

## What went wrong

- **Start-up overshot** by nearly three times, since a queue shows a round and a half late, and probes lost up to 13%.
  The window may now be at most 1.8 times what is being delivered. Probes still lose some; steady traffic does not.
- **One connection carried 680 Mb/s where TCP's lanes carried 1,000.** I blamed the packet size and then the target
  queue; neither changed it. One plain TCP flow between those machines got 560 to 710 too, and six got the link. That
  network limits each flow. Two pairs of gateways fill it; a single pair cannot, and that is a loss against design 1.
- **Design 3 first resent 25 to 30% into luanda,** as design 1 had on the full-size night. The kernel's resent
  packets came on top of the pace, and a 60,000-byte segment was taken for a packet's size when the mean was a third
  of it. Charging them to the pace gave 7%, and the mean size 2.6%.
- **At 4 Mb/s replicas still lost their leader,** 4 times in 25 s. The controller wants a packet or two of each pair in the
  queue, and with 9,000-byte packets that is the whole buffer. No timeout was changed: a packet now takes at most 4 ms
  of the pace, down to 1,472 bytes. Three runs, one at 2 Mb/s, then lost no leader and no neighbour.
- **That was not all: the test failed again on a loaded machine.** The first bytes sent on a link that has fallen lose a
  whole window, and control frames then shared a slow pace with its repair, at up to 144 ms a packet. I measured the worst
  round trip of a message during that moment, in eight labs each. Control frames now have a QUIC connection of their own.

  | | worst round trip |
  | --- | --- |
  | one connection, with control as its first stream | 0.42 to 1.4 s |
  | and control sure of room in each packet | 0.23 to 0.95 s |
  | and a pause before the repair, and a window cut to drain the buffer | 0.37 to 1.1 s |
  | and a connection for control (16 labs) | 0.12 to 0.27 s |

  The tables above are from before this change.

## The processor: missed

The aim was 0.4 core for each Gb/s. The fabric alone meets it, and a whole gateway does not. In a profile of bergen's,
on a loaded machine, encryption took 5%, sending 12%, reading files 8%, copying and clearing 9%, the allocator 6%,
choosing routes about 8%, and switching and waking threads 15%. Much is paid by the wake-up and not by the byte: on
`lossy`, at a tenth of the rates, gateways used three quarters as much. Acknowledging every 3 ms and sending in larger
bursts saved 6% in one trial, and was not kept, since it blurs the delay. Next I would serve all of a gateway's connections
from one thread in rounds of 2 ms, and keep the route trees from one segment to the next.

A second profile was as flat: switching threads 14%, sending 12%, the allocator 8%, reading files 7%, copying 7%, encryption 5%, and about 4% each
for zstd on samples that never shrink and for comparing sites' names while reports were read. The last two are cut: a read stops trying
after one step fails to shrink, links' edges are indexed, and route trees are grown only for a detour. On the same separate machines
that gave 0.52 to 0.62 core for each Gb/s, against 0.65 in one run before. **The target is still missed**, and the rounds of 2 ms are still untried.

## First estimates that were far too low

On separate machines a quarter of the first estimates were under half of the link's rate, as low as 3 Mb/s of 400. The traces showed no loss. While hosts start,
and gateways measure their own machines, packets stall for 10 to 200 ms. One such round looked like a queue, and ended the probe at its first window.

- *End only once the rate has stopped growing.* Right, but alone it changed nothing: a stalled probe does not grow either.
- *Look again at a result under 20 Mb/s.* Failed: the second look met the next stall after two rounds. Only "look again if the last look was contradicted" is kept.
- *Let a new link's probe go on for 1.8 s while it is under 20 Mb/s.* Kept. The worst estimate at a job's start had been 14 to 31% of the rate, and is now 70%.
- Longer probes then ended in the dip after their overshoot, so the better of the last two spans now counts.

Fewer idle directions are within 10% than before (21 of 30 against 26, one run each), and false uplinks are still found.
[The runs](measurements-of-0.3-and-0.4.md#links-under-a-small-night-on-separate-machines).

## Details, as of release 0.5

### One controller for each link

Two gateways meet over TCP, and move their session to QUIC if UDP gets through (`transport/src/quic`). One
congestion controller for each pair decides how fast either transport is fed (`transport/src/measure`). It
follows the delay on the way there, and not loss, so queues stay short and a full way back costs nothing. What it delivers to a full
link is the capacity that the routes and the plan use. Control frames have their own connection, which a slow pace of bulk does not slow.
When a link falls and its buffer holds them up, the receiver reports the delay, and Raft's timeouts grow by it for a few seconds.
On a link of 2 Gb/s or more, bulk moves on to several TCP connections, called lanes, since the kernel makes packets more cheaply and each lane can have a core.
It comes back to QUIC if they prove slower, and at once if the link collapses (`measure/carrier.rs`).
[Links between sites](../docs/guide/operating.md#size-the-hosts) is the operator's side of it.

Every member knows every link. A gateway reports on its own four times a second while they carry bulk, and ever more rarely at rest.
A report travels down a tree, so it takes one frame for each member. The membership spreads from neighbour to neighbour, and only its changed parts travel.

### What to open

Let other sites' gateways reach each gateway's one port, by **TCP and UDP**. Sites need not all be linked: the others relay.
Two gateways meet over TCP
and then move to QUIC, which Gridspan paces itself: it needs no BBR and no root, and random loss costs
only the lost packets. Where UDP does not get through they stay on TCP, and try again every minute.
Where it stops after the handshake, or is throttled so hard that over 5% is lost and TCP does four times as well,
they move to TCP and try again ever less often. Each such move can cost the replicas an election.
TCP needs BBR to cope with loss. To use only TCP, put `udp = false` in the gateways' `gridspan.toml`.

One pair of gateways is one flow. If your network limits each flow, add gateways.

### Links of 2 Gb/s and more

Once such a link has carried 250 MB, its bulk moves to between 3 and 64 TCP connections, which cost less processor time and use several cores.
It moves back if they are slower, as they are on a lossy link without BBR. The gateway's log notes each move.

A gateway keeps up to a quarter of `memory_mib` in flight, and has a thread for each 128 MiB of it, and at least four.
So give it four times its rate multiplied by the round trip: 25 Gb/s at 100 ms needs about 1,200 MiB.

### What limits a gateway

`gridspan doctor` names each of these, with the gateway and the remedy:

| it says | do this |
| --- | --- |
| UDP does not get through | open the port; failing that, allow BBR |
| small socket buffers | raise `net.core.rmem_max` and `wmem_max` to 8 MiB. The usual 208 KiB suit links up to about 150 Mb/s |
| too little processor | allow one core for each Gb/s, on a processor with AES instructions. Gateways have used 0.5 to 0.9, and `doctor` warns below 0.4 |
| slow machines | add a gateway, or use faster interfaces |

Each gateway's `/metrics` has, for each link out of its site:

| metric | meaning |
| --- | --- |
| `gridspan_link_sent_bytes_total` | sent by this gateway, resent bytes included |
| `gridspan_link_resent_bytes_total` | lost and sent again. Over 2% of the above, beyond the link's own loss, is worth a look |
| `gridspan_link_silences_total` | times that a gateway there was not heard for about a second |
| `gridspan_link_uses_tcp` | 1 while UDP does not get through |
| `gridspan_link_capacity_bytes_per_second` | the whole link, as last measured |
