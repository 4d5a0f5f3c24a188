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
