# The third table at full size

**The questions.** Is the 1.94 floors of `offsets` in [the second table](the-second-table-at-full-size.md) due to the code or to the machines? And what do runs of neighbouring chunks, relays' credit and the new save give at full size?
One machine shows no difference between the two commits, so the first needs both of them in turn on one set of separate machines.

The cluster is shaped as the second table's: 94 machines with 278 cores, up to 85 nodes a machine, tunnels on the machines' own cores, and a paced kernel. **All runs below were on one set of machines,** with one seed, and each figure is one run.
Every result was right in every cell, except that 089e1c8a's was not checked, and three short trials of `quick` were given up. The limit is [the new one](an-honest-limit.md), which is within 1% of the floor here.

| commit | what it adds |
| --- | --- |
| 7c116ad8 | the second table's code, with small fixes |
| 79843cf4 | [relays' credit](relays-give-credit.md) |
| a23aefe0 | [homes](one-home-for-a-partial.md), [long runs](long-runs.md) and leaves ordered by place |
| 5bfd18a0 | priced copies of stragglers, [long links](fast-long-links.md), and readers chosen by their queues. Its seal did not reread tiles; today's does again |

## `inversion`: later steps take 1.5 to 1.6 floors, where they took 1.8 to 1.9

| seconds; the limit is 50 | step 1 | step 2 | step 3 | step 4 |
| --- | --- | --- | --- | --- |
| 7c116ad8 | 96.4 | 96.0 | 87.9 | |
| a23aefe0 | 95.5 | **246.8** | 77.9 | |
| 5bfd18a0, after a restart, on a23aefe0's caches | 94.6 | 80.1 | 74.1 | 74.7 |

So the second table's 2.8 and 3.8 were mostly its machines: nearly the same code takes 1.9 here.

| | 7c116ad8, step 2 | a23aefe0, step 3 | 5bfd18a0, step 3 |
| --- | --- | --- | --- |
| **over the limit** | 1.92 | 1.56 | 1.48 |
| the first chunk starts: half, 90%, the last of 60 machines | 4.7 / 6.3 / 7.2 | 3.2 / 4.8 / 5.4 | 3.9 / 5.2 / 6.0 |
| the last chunk ends | 72.3 / 74.5 / 76.2 | 68.9 / 70.8 / 73.3 | 65.4 / 68.7 / 69.9 |
| **then the save takes** | 19.5 | 4.4 | 3.9 |
| slots up to the 90%: computing | 69% | 71% | 73% |
| loading chunks onto their nodes | 10.5% | 6.7% | 10.1% |
| waiting for input, with no link full | 10.6% | 10.3% | 8.8% |
| nothing left to start | 8.8% | 6.7% | 5.6% |
| GB of partials sent by nodes; that left the sites | 618; 6.1 | 391; 2.6 | 404; 2.9 |
| GB of partials that replicas and store hosts wrote | 20.1 | 7.7 | 7.5 |
| cores that nodes' daemons took | 41 | 41 | 44 |
| stolen: gateways; nodes | 11%; 9% | 10%; 9% | 12%; 9% |

- The last machines were last because they got chunks of the usual length late, at about 65 s. The tail from 90% is 1 to 3 s.
- **Most of the gain is the save.** Fewer partials between nodes did not lower the daemons' processor time, so moving them was not what it went on. That needs a profile.
- **What stands between 1.48 and 1.2:** 4 s before the first chunk, 7 s of loading, for which nothing is fetched while a slot's kernel runs, 5 s of last chunks and 4 s of saving.
- A first step has no known costs, gets no long runs, and has not moved.
- **A later step now saves next to nothing before its end,** so a lost site costs all of its step.

### The step of 247 s

At 24 s bergen's leader was replaced, on a verdict of a slow cable that was withdrawn 1.5 s later. Its machine had a fifth of its time stolen. The verdict itself is not mended.

The new leader heard what its 500 nodes held before the scheduler had told it its share. It took every sibling for absent, and sent each partial as it was. A fragment that has left makes its sibling and its uncles leave too.
So bergen sent 1,300 partials of 16 MB, most of them with one to four chunks, and computed 3,404 chunks where it had computed 7,652. Its replica grew to 1.9 GB. The save then stood at 92% for two minutes, and ended by itself; why it stood was not traced.

My first guess was that long runs break up at the survey's own site. The logs' times showed that the flood began in the second of the takeover.
The simulator did not show it when a leader was killed, paused or slowed, since its scheduler answers before the nodes are back. Killing the scheduler in the same moment did:

| simulated, oslo's leader killed at 20 s: uploads | told at once | told late | told late, and waiting for its share |
| --- | --- | --- | --- |
| `--thin 10` | 122 | 226 | 136 |
| `--thin 3 --costs`, with long runs | 275 | 865 | 269 |

A new leader now waits up to 30 s for its share before it concludes that a sibling is not coming. That fix has not run on separate machines.

## `offsets`: the 1.94 was mostly the machines, but the old code is still ahead

| in the order of the runs | 7c116ad8 | 089e1c8a | 79843cf4 | 5bfd18a0 |
| --- | --- | --- | --- | --- |
| **saved after; over the limit of 213 s** | 268; **1.26** | 253; **1.19** | 282; **1.32** | 288; **1.35** |
| stolen: gateways; nodes | 7%; 9% | not taken | 9%; 10% | 15%; 12% |
| the first chunk starts | 4 / 10 / 12 | | 11 / 12 / 14 | 4 / 10 / 11 |
| the last chunk ends | 254 / 256 / 258 | | 257 / 261 / 262 | 274 / 277 / 278 |
| then the save takes | 10 | | 20 | 10 |
| slots up to the 90%: computing | 80% | | 79% | 74% |
| waiting for the links out of bergen; into luanda | 3.7%; 4.6% | | 5.7%; 4.4% | 8.4%; 5.2% |
| saved, at about nine tenths of the time | 0.3% | | 0% | 32% |
| GB that store hosts sent; wrote | 60; 85 | | 63; 89 | 57; 81 |

**Each later commit was slower, and stolen time rose as well, so the two are confounded again.** All three runs of 0.7 are 6 to 14% behind the one of 0.6.
0.6 sends its result late. 0.7 sends 60 GB of it during the job, and the links from aberdeen over delft to oslo were full for minutes. The likeliest cause is that results do not yield to chunks on those links.
79843cf4 began a minute after a restart, and bergen's fast links carried 450 to 900 of their 1,000 Mb/s for 45 s.

## `quick`: 1.5 floors, bound by the search for each file's host

| | 79843cf4 | 5bfd18a0 |
| --- | --- | --- |
| **saved after; over the limit of 490 s** | 722; **1.47** | 730; **1.49** |
| the first chunk starts | 30 / 61 / 130 | 20 / 56 / 57 |
| the last chunk ends | 715 / 717 / 718 | 721 / 724 / 726 |
| then the save takes | 3.5 | 4.0 |
| bergen's chunks; the share of the time in which its kernels ran | 49,664; 53% | 49,728; 52% |
| hosts busy, and stolen: gateways; nodes | 35%, 10%; 27%, 9% | 34%, 11%; 28%, 11% |
| **GB that replicas and store hosts wrote, for a result of 2** | 64 | **21** |
| GB of partials sent by nodes | 2,010 | 2,010 |

The other sites wait for bergen's links, which are nearly full, as they must. There is no tail. **The excess is bergen's own slots, which idle half of the time beside their input,** on hosts that are half idle and never wait for a disk.

| chunks a second at bergen, where its slots could do 131 | |
| --- | --- |
| both commits above, on 4,480 files over 28 hosts | 69 |
| 5bfd18a0, on six times as many files, for 100 s | 43 |
| 089e1c8a, on the 4,480 files, for 135 s | 88 |

- **Two wrong guesses.** The first was that one slow host held up the window of fetches, but choosing readers by their queues changed nothing. The second was that neighbouring chunks lie on one host, whose cable binds. Finer stripes would have cured that, and they made it worse.
- **The rate falls with the number of files.** With the finer stripes, the main thread of each of bergen's gateways took 72 to 79% of a core, and the arithmetic of TLS handshakes was among its largest named costs.
- **The code fits that.** A gateway that does not see a file asks all of the site's machines for it (`search` in the gateway's `exports.rs`), for one file at a time, under one lock. Since b37b57f3 it also keeps that lock for up to 100 ms, to hear of further readers.
  Questions that are then abandoned probably lose their connections. No fix has been tried, so this is not proven.
- **What to try:** the listing already knows which host has each file, so remember that, and search only after a failure. It may also be what slows a first step, `offsets` and a second `stage`, whose surveys have as many files.

The brief's `night` and the league were not run.

## Other findings

- **Gateways send probes all through a job:** 23 to 26 GB in `offsets`, 64 GB in `quick`, and 7 to 10 GB in a step, three quarters of them to nodes. Ending a cable's pings early did not lower that.
- **A second `stage` of a cached survey is still slow.** It was stopped after two minutes on 5bfd18a0, with one thread of bergen's leader at 90% of a core. So a connection for each chunk was not its cause, or not the only one.
- **My own mistake cost 14 minutes of the cluster.** `scripts/deploy/host` made each workload's folder on every host. A new folder in a gateway's empty export looks like files that came and went, so the job was refused, and `bench job` kept trying. Only the survey's hosts make it now.

The cluster was held for 134 minutes, or 621 core-hours. About 25 of those minutes it stood idle, waiting for builds.
