# A short job repeats nothing

**The problem.** With [four trips left](small-blobs-ride-in-the-log.md), a short job's time went into work that the job before it had done too. Six sites finished 30 to 39 one-chunk jobs a second.

| found by profiling | now |
| --- | --- |
| Each job had a linear program, and every site heard of it in every directive. | A small job goes whole to the nearest site that can start all its chunks, and only that site and its sources hear of it. If it lasts or meets any trouble, it is planned like any other. |
| A gateway fetched the software's archive, and each node read the unpacked copy, for every job. | A node keeps the copy's seal open, which shows a change without reading a file. The archive is fetched only when a node asks. |
| Any other user's job stopped the warm kernels. | They stay in half of the memory that open jobs have not asked for, unless they compute while they wait. MPI ranks still stop them. |
| A node worked out again how each of a warm interpreter's paths goes into the register. | That is done once for a kernel. What the paths hold is still looked at in every job. A node's processor time fell from about 120 ms a job to 66. |
| A node's one work thread spent about 14 ms on beginning each sandbox. | They begin on other threads, side by side. |

**A failure.** The new placement showed an old livelock in the simulator. A site stopped a speculative attempt for work that waited, but the chunk stayed in its share, where it then counted as work that waits.
Two such chunks took one slot from each other every 150 ms. A stopped speculative chunk now leaves the site's share.

**A wrong answer.** A warm kernel was judged by its files' stamps, which a store through a mapping may leave as they were. Each job hashes its data anyway, so the node now compares that with the last job's hash, and discards the attempts of older kernels.

**Two writes were not reached.** A job costs three, for its submission, its register of reads and its end, and the client confirms the leader first.

| to save a trip | why not |
| --- | --- |
| Remember the confirmation | In a minority, a plain refusal would become "outcome unknown". |
| Begin with the last job's register | A guess about what the job will read could then refuse a sound node. |
| Admit reads before the register commits | A new leader could admit other bytes, after results of the first had been combined. |

**Missing.** Directives are whole, not deltas. Raft shares its thread with the scheduler, and each entry costs a walk of the started jobs. A warm Python job still looks three times at each of its interpreter's paths, and reports 80 KB of them.
A large broadcast goes to a majority before it goes to the sites. The times are in [Performance](../docs/results/performance.md).

## What a warm job still repeats

The title claims too much. One job of eight tiny chunks on eight warm Python kernels was traced at its node with `strace -f`, on three emulated sites. The machine was overloaded, so only the counts mean anything, and no timeline in milliseconds was drawn.
The trace lasted 8 s, so it also holds the node's periodic work and the start of the next job.

| calls by the node | count |
| --- | --- |
| `statx` | 10,682 |
| `readlink`, of which 236 asked about one folder | 4,089 |
| `getdents64` | 1,066 |
| calls that look for the marker of a private folder | 838 |
| all calls on the process's first thread | 2,924 |

One module of the standard library was looked at 21 times. Two changes were built, and **are not merged**, since the tests of Python and of exports' rules have not been run on them.
Each build ran once, for 40 jobs, at a load of 120 to 170 on 32 cores, **so the medians are mostly noise**. Processor time is from `perf`, and includes the node's periodic work.

| ms a job | the node's processor time | saved: least, median | `save=False` |
| --- | ---: | --- | --- |
| before | 90 | 174, 237 | 107, 156 |
| The listed folders are searched for keys at most once a job, not three times, and not on the work thread. | 87 | 197, 334 | 98, 131 |
| Also, kernels that have read the same paths share any look at them that began after they asked. A state that follows from a stamp is kept, so a warm job needs no search for keys. | 45 | 119, 202 | 58, 77 |

The first gained nothing that could be measured. **Not chosen:** to drop the look after a kernel's first chunk. A library that is overwritten under that chunk would then go unseen.

One job before these changes, from the debug logs, at a load of 60:

| until, ms | step | not tried |
| ---: | --- | --- |
| 36 | The client's work, its confirmation, and the first write | Each write syncs the log twice. One sync could do. |
| 45 | The task reaches the node | |
| 177 | Eight chunks, their checks, and the register's write | Name the last job's report by its digest. Replicas and gateways each spend 25 to 50 ms of processor time a job, partly on decoding it. |
| 200 | The node combines, most of it only after a directive | |
| 221 | The partial goes to a replica, which makes the result | Offer a small result to the log before it is synced. |
| 247 | The last write, and the answer | |

**A wrong guess:** that pickling was much of a submission. Under `cProfile`, on the same overloaded machine, it was 7% of `submit` and under 2% of the job. The wait for the result was 77%.
