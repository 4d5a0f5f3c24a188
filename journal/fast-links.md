# Fast links

**The problem.** A job's input crossed between two sites at about 4 Gb/s, whatever the link. Eight cores, shared by both gateways and the node, allow 31 Gb/s:
two hops of plain rustls at 0.96 core-seconds a GB each, and one BLAKE3 at 0.15. Gridspan took 8 to 10 core-seconds a GB. The goal was 20 Gb/s. **It is missed: 9.**

## Options for the link

| option | why, or why not |
| --- | --- |
| Several QUIC connections | They would use more cores, at the same 3 to 4 core-seconds a GB at each end. Not built. |
| TCP first on every link | [Tried before](the-ring-that-collapsed.md): it starved the thinnest site. |
| **TCP lanes only on a link of 2 Gb/s or more** | Kept (`measure/carrier.rs`). Thinner links never enter the new code, and control stays on QUIC. |
| Lanes without Gridspan's own pace | Caps, yielding and the sharing between pairs of gateways all rest on that pace. Not built. |

Lanes are judged against what QUIC had measured, and given up if they are a fifth slower for 2 s. If bytes stick in them, they are reset within 150 ms and two round trips,
since the kernel's buffers would fill a fallen link for minutes. That rule has been tested only in virtual time.
At first a link got lanes as soon as it was measured, so idle consortia opened and probed them. Now it must have carried 250 MB.

## Along the path

The profile had a fifth of the receiving gateway in `memmove`, and about a seventh of each gateway in waking threads.

- A step and its length are exactly one segment, and end where the receiver's blocks end, so the receiver keeps the segment itself. Each was four bytes short, and was copied twice.
- A step goes to a node without being copied into a frame, in one system call where there were four.
- The source reads up to four steps for each hand-over, into memory that is not cleared first.
- A chunk took its whole size from the gateway's memory when its first answer came, so chunks that had not begun pushed those that were arriving to the disk. Now each block is placed as it comes.
- The heap keeps what it frees, up to a 32nd of the bound. A gateway has a thread for each 128 MiB of it, and a node loads large chunks on up to three cores.

## Measured

Old and new alternately on a quiet machine, three series of three runs each. Two other labs ran on its other cores, so all costs are higher than they are alone.

| | before | after |
| --- | --- | --- |
| site to site, eight cores, Gb/s | 3.3 to 4.6, median 4.0 | 5.9 to 7.9, median 7.6; on another occasion 6.7 to 9.4, median 8.6 |
| core-seconds a GB: source | 3.1 to 3.6 | 1.6 to 2.0; 1.4 to 2.2 |
| receiving gateway | 3.8 to 4.8 | 2.9 to 3.6; 2.4 to 2.9 |
| node | 1.4 to 1.7 | **1.8 to 2.1**; 1.7 to 1.9 |
| 10 Gb/s at 100 ms, jobs of 3 GB, where iperf3 got 7.7 to 9.0 | 1.9 to 3.4, median 3.0 | 3.1 to 5.4, median 4.2 |
| that link's estimate afterwards | 3.8 to 4.9 | 7.1 to 8.1 |
| a model of 1 GB to eight hosts, two runs a series; a plain chain takes 1.4 s | 4.0 to 6.0 s | 3.5 to 6.7 s |

The lanes and the path's changes were **not measured apart**. With `memory_mib = 4096` the receiving gateway took 1.9 to 2.9, and the rate was the same.
Several gateways a site were not measured at these rates.

## The limit that was hit

Six of the eight cores are busy, and no one item is large. Profiles on a crowded machine show:

- **The receiving gateway's disk**, a quarter of it. It fetches faster than the node loads, and what does not fit its memory is written, checksummed and read back.
- **rustls's own copies**, three on the way in and one on the way out, with an allocation for each 16 KiB. `memmove` went from a tenth of the node to 23% when loads moved to other threads,
  which is why it costs more than before. With glibc's `rep movsb` turned off it was a tenth again, so this processor's slow case of that instruction is the suspect.
  A record layer of our own over rustls's keys would save about a quarter of the total, by estimate. It would also be our own cryptographic code, and was not built.
- **Padding.** In some runs 1.2 to 1.6 inputs crossed the wire, probably because a link that is busy but not full is probed.

For the model, the largest item is writing new pages: a third of a host, and a quarter of the gateway. **A wrong guess** was that the gateway's stream to itself mattered.
The fabric is 2% of that gateway's profile, so the stream stays.

## The leader's interface

On separate machines that move about 1.6 Gb/s each, the night's model of 2 GB took 20 s to be read, and the first site waited for it. By arithmetic the leader sent at least 2.2 copies:
1.2 to its hosts, two thirds to its two other gateways, and its own rail to the other sites. Three changes follow from that:

- Hosts ask the gateway of each block's rail, which has it anyway. That leaves the leader at least 1.4 copies.
- The host through which the model is read offers no block until it has all.
- The window on the source allows for 100 ms in the leader's queue.

On `halvard.toml` at `--thin 150 --scale 10`, with three gateways of 160 Mb/s a site, a model of 100 MiB on one compute host and a survey read meanwhile.
One interface passes the model in 5.2 s. Three jobs on one lab for each build, on a quiet machine; seconds until the site's last host had it:

| | read | bergen | oslo | delft | aberdeen |
| --- | --- | --- | --- | --- | --- |
| before all of this page | 5.4 to 5.6 | 12.0, 12.2, 12.3 | 12.5 to 12.6 | 13.2 to 13.3 | 12.4 to 12.7 |
| after | 5.4 to 5.6 | 7.7, 7.2, 7.7 | 9.4 to 9.8 | 9.2 to 9.9 | 9.1 to 9.9 |

The three were not measured apart. The lab's queues hold only 20 ms, so its read was never slow, and **the third change rests on arithmetic alone.**
A first try gave 14 to 18 s for both builds and showed nothing: `--gateway-mbit` is not divided by `--scale`, and that lab had only four cores.

## Thin links

One run each at `--shrink 20 --thin 10`, two labs side by side, all right in every cell. The later build has other changes too, and the earlier one's host was busier.

| floors | before | after |
| --- | --- | --- |
| `ring` | 1.186 | 1.105 |
| `night --scale 10` | 1.093 | 1.069 |

That night once took 1.85 floors on a crowded machine. Neither build does so on a quiet one.
