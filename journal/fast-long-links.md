# Fast, long links

**The problem.** A link of 10 Gb/s carried about 4 Gb/s at 100 ms, and under 2 at 270 ms. Two sites on eight cores moved 7 to 11 Gb/s, where two hops of TLS and a hash allow 25 to 31.
The goals were 8, 6 and 16 Gb/s. **All three are missed.** [Fast links](fast-links.md) has the earlier work.

All figures are of release builds on 32 cores. Three experiments ran at once, on cores of their own, and shared the memory and the disk. The "before" is 7c116ad8.

## Long links

| 10 Gb/s, in Gb/s | before | after |
| --- | --- | --- |
| the fabric alone at 100 ms: the mean after 3 s, of 16 | 3.6 | 6.2, 6.6 |
| at 270 ms, of 24 s | 1.9 | 4.6, 4.3 |
| the last twelve of those seconds | 1.9 | 5.0, 4.5 |
| three jobs of 8 GB in a row to four nodes, at 100 ms | 3.8, 4.0, 5.9 | 5.0, 6.1, 5.6 |
| at 270 ms | not run | 3.3, 4.1, 4.8 |

The fabric alone is `examples/traffic` with `pull`, on eight cores that it shares with the lab's emulator. The changes were **not timed apart**, except that the first two were also run without the rest.

1. **A link gets lanes once it has 40 MiB in flight,** and not only at 2 Gb/s, which QUIC's largest window never allows beyond 268 ms. There may be 128 lanes.
2. **A stream's window is twice what its path holds,** from the pool that sending, receiving and relaying share (`streams/window.rs`). A sender's bytes in flight borrow from the same pool.
3. **Only a direction that is used moves to lanes.**
4. **Many lanes share the bytes that may wait in the kernel.** Each had taken up to 2 MB, which a new lane needs five round trips to send.
5. **Cold lanes do not lower the link's estimate,** and the window gathers speed when they take over. The estimate used to fall to a fifth for two seconds.

**The wrong guess was that the first two would do.** With them alone a job to one node moved 3.1 to 3.9 Gb/s at 100 ms, against 3.6 to 4.6 before, and 1.5 at 270 ms.
A trace on another machine showed lanes being closed by the *receiving* end. It had probed its idle direction on them, found them slow, and closed them for both. The old code went back to QUIC four times in 16 s, counting both ends, and the new one never.

**What stands in the way.**

- The emulator has one thread for all that a site sends, and plain TCP gets 7.7 to 9.0 Gb/s through it. On a busy machine it showed queues of 60 to 100 ms at 5 Gb/s, to which the controller rightly yields. It has not been separated from the product here.
- At 270 ms the rate takes about 8 s to rise. Lanes follow the measured rate, each step waits for new connections' slow start, and QUIC stops at the moment when they open. Letting it carry on until they are warm is the next thing to try.
- The default `memory_mib` allows 268 MB in flight, or 7.9 Gb/s at 270 ms. `doctor` now names that, `tcp_wmem` or `tcp_rmem`, whichever binds.
- With one node, its loading binds before the link does: its slots spent 79% of their time on that, on a busy machine.

## Copies and wake-ups

A chunk's byte is copied this often, by the code. Each hop of TLS has one copy into a record, and four out of it: from the socket to a read buffer, to rustls's buffer, to its queue, and to the caller.

| | copies | hand-overs between threads |
| --- | --- | --- |
| the source gateway | 3: from the file, into a record, to the socket | to a reading thread and back for each MiB; to the router's task; to a lane |
| the receiving gateway | 6, and 2 more if the chunk waits on its disk | from the lane to the chunk's task; later to the node's |
| the node | 5, with the write to the slot's file | to a loading thread and back |

In a profile of 089e1c8a on a busy machine, waking threads was 17% of the source and 19% of the receiving gateway. `memmove` was 11%, 15% and, on the node, 25%. The cipher was 8 to 9%.

Jobs of 4 GB went from site to site on eight cores. Each variant had three series of three jobs. The first job of a series opens the lanes, so these are the medians and ranges of the other six.

| | Gb/s | the node's core-seconds a GB |
| --- | --- | --- |
| before | 8.2 (6.7 to 9.0) | 1.8 to 2.0 |
| **after** | **9.8** (8.6 to 10.7) | 1.4 to 1.5 |
| without copying records out in pieces of 2 KiB | 7.7 (6.8 to 9.5) | 1.9 to 2.0 |
| without lanes that take up to 1 MiB a turn, and wake each other | 8.8 (7.8 to 10.4) | 1.4 |
| with three worker threads in place of eight | 9.7 (9.0 to 10.6) | 1.2 to 1.4 |
| with a heap for each thread | 11.3 (10.9 to 12.6) | 1.3 to 1.4 |

A later series, whose host was busier, gave 6.2 before and 8.6 after.

- **The pieces avoid a slow case of `rep movsb`.** On AMD's Zen 4 it is about thirty times slower if the target lies a few bytes further into its page than the source, as a block does that the heap has put behind a record.
- **The lanes' turns gain less than the runs' spread.** They were kept, since by the code they wake fewer threads.
- **A heap for each thread gains 15%, and is not used,** since [the memory bound](a-gateways-memory.md) has not been shown to hold with it.
  I guessed that the gain came from rustls's block for each record, and had each thread keep 18 of those (the commit "Keep blocks for TLS records in each of a gateway's threads").
  That gave 8.5 Gb/s against 8.6 without, and was removed. A bounded pool of the frames' 256 KiB blocks is the next guess.
- **The kernel's TLS could not be weighed.** This Linux has no `tls` module. By the count above it would save one copy on the way out and up to three on the way in.
  rustls's unbuffered interface would save only one, since in 0.23 it still copies each record to its queue.
- **A lane still has no thread of its own from end to end.** Reads of files must not block a lane, and a segment is bound to its path only after it has been read.

The three daemons take about 5.5 core-seconds a GB, and 16 Gb/s on eight cores allows 4 at most.

## A model to eight hosts

Nothing was changed for it but the pieces, and it was not timed again. Before, on a busy machine, 1 GB took 5.9 and 7.1 s beside a plain chain's 2.7 and 2.3.
A host took 3.3 to 4.2 core-seconds a GB: 12% in the kernel's copies to it, 10% in `memmove`, 10% in wake-ups and 8% in clearing pages. No one item would halve that.
