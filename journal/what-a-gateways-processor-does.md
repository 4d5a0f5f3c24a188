# What a gateway's processor does

**The problem.** With QUIC, the gateways of the shrunk `night` used 453 core-seconds where they had used 238, and 1.37 surveys crossed where 1.30 had.

## The roofline

That night sends 27 GB over the links. 17 GB leave bergen's nodes for its gateways over TLS, and as many go from the other gateways to their nodes.
These rates are round figures for one core, and were not measured apart.

| work | GB | GB/s | core-seconds |
| --- | ---: | ---: | ---: |
| encrypt or decrypt: both ends of each link, and one end of each leg inside a site | 88 | 5 | 18 |
| pass the kernel's network stack, with its copy | 88 | 2 | 44 |
| copy in user space: once to send, twice to receive | 130 | 8 | 16 |
| hash each chunk, and write it to the cache | 17 | 1 | 17 |
| **all** | | | **95** |

So two thirds were paid for events and not for bytes. A receiver was woken for nearly every packet, since a link delivers them one by one. It was woken again a
millisecond later to acknowledge them, and the sender for that, and for its own timer. The socket was also watched for room to write, which wakes a thread for each packet that leaves.

## What changed

- **Rounds** (`quic/rounds.rs`). A busy connection takes its socket out of `epoll`, and is served every 2 ms, at the same moments as the process's other connections.
  It is not enough to leave the task asleep: the thread in `epoll_wait` would still be woken. Interactive bulk, short lossy links and hosts with small socket buffers get no rounds.
- Control frames are acknowledged after 25 ms and not 1, mostly by a frame that was going back anyway.
- Chunks travel in segments of 10 ms and not 4, and closed links are asked again every 6 ms and not 3.

They were measured together, because a build took up to eight minutes. The shrunk `night` on 19 separate machines, in turn, and all correct:

| | floors | gateways' core-seconds | their MiB in all |
| --- | --- | --- | --- |
| 6ee5efc3 | 1.078, 1.074 | 355, 332 | 2,071, 2,091 |
| with these and [the guaranteed rate](delay-is-no-refusal.md) | 1.089, 1.068, 1.078 | 287, 262, 262 | 2,046, 2,105, 2,079 |

That is a fifth less, and the target of 240 is missed. On one machine, where the target was set, the gain hardly shows: 441 and 458 core-seconds, 2,295 and 2,235 MiB, and 1.39 surveys crossed.
Those runs had a second lab beside them, and 6ee5efc3 was not run in turn there.

## Where the rest goes

Profiles of two gateways on separate machines during that night, after the changes, in percent:

| | the source | a relay that also computes |
| --- | ---: | ---: |
| waking and switching threads | 27 | 17 |
| writing chunks to the cache and to the store's disk, and reading them back | | 24 |
| the network's system calls | 17 | 15 |
| encryption | 7 | 4 |
| copies and the allocator | 8 | 7 |

The links' own share is now near the roofline, and the transport is no longer the place to look: `ring` over TCP costs only 12% less than over QUIC (304 and 320 core-seconds against 352 and 355).
So a second transport for clean links was not built again. Next would be the hand-overs between threads for each step of a chunk, and chunks that are written twice when they overflow the gateway's memory.

## Bytes that cross twice

The night needs about 1.3 surveys, since luanda and part of delft and halifax can only be fed through relays. The rest was oslo's chunks going round by aberdeen, 87 Mb/s, while the
direct link was 85% used. One chunk fills a pair's 30 ms of queue there, so every burst closed the link. 

Making chunks wait for a direct link that has room on average, unless 150 ms of them are waiting, was built and taken out again (the commit "Let bursts wait for a direct link").
On separate machines it crossed 1.313 and 1.297 surveys against 1.316, without packets' headers, and took 1.073 and 1.103 floors against 1.068 and 1.078. The night's time counts for more.
