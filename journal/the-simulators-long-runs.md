# The simulator's long runs

These figures stood in the simulator's design page until the manual was shortened. Each is of the commit that it names.

## What the checkers demand

| promise | its checker demands |
| --- | --- |
| 1 | Done only once a majority at two sites has synced the result. No job or ending is ever taken back. A fetch gives the bytes that were reported, and the audit succeeds. |
| 2 | The bits of a level-by-level sum on one machine. No job fails or is cancelled without cause. |
| 3 | Every rank sees the same values in the same order, and those of an undisturbed run. A restart is from one whole checkpoint, no older than any that was reported. The outputs are those of an undisturbed run, after the audit too. |
| 4 | With no majority, a refusal within 10 s. A refused call submits nothing. One id has one job and one ending. |

Faults stay within the fault model: one replica's disk lies at a time. With three replicas, none restarts while another's identity is lost, since that needs an operator.
The seeds of `chaos/operator.rs` drop that exclusion: they bring about the wait, check the answers through it, and then start the waiting replicas with `--trust-disk`.

## The planted bugs

| planted bug | what a checker said |
| --- | --- |
| done before sync | promise 1: done while synced only at one of 3 replicas |
| a save within one site | promise 1: done while synced only at two of 5 replicas |
| a partial added twice | promise 2: cell 4 is 2, not 1 |
| combining in arrival order | promise 2: cell 1 is -1.804539516511371, not -1.8045395165113711 |
| a minority accepting a job | promise 4: a job was accepted on a side with no majority |
| a rolled-back replica voting | promise 1: no such job, after it had been accepted |
| a cache that trusts stamps | promise 2: cells are wrong |
| a resumed job keeping the work of a repaired shot | promise 2: cells are wrong |
| a skipped chunk going unreported | promise 2: cells are wrong |
| a checkpoint of some sites only | promise 3: the checkpoint is a mix |
| a checkpoint sealed before every site has stored it | promise 1: files count as saved before they were synced |
| a halt that discards the saved checkpoint | promise 3: the job went back, though a later one was saved |

Every bug that a seed has found also has a script, in `testing/simulator/src/chaos/regressions.rs` or among the
reducer's tests. `make test` plants each of those bugs again, and its script must then fail.

## A million seeds

A million seeds take about 50 core-hours. At fea3fb9 **six failed**, in 7,649 simulated hours with 30,109,117 calls and 4,219,556 results.
None gave a wrong or lost result. Two jobs never ended, two ended late, one sound job failed, and one was refused.
All six are fixed, and pass at 780c888. **The million was not run again after those fixes**, two of which change the course of many other seeds.

| seeds | what they add | how many |
| --- | --- | ---: |
| from 50000000 | caches, in a quarter of these and of the next four rows | 156,000 |
| from 1050000000 | slots | 185,000 |
| from 2050000000 | node sets, and allocations that end | 162,000 |
| from 3050000000 | MPI jobs | 150,000 |
| from 4050000000 | upgrades and rollbacks. An old daemon runs today's code, and must be sent nothing that it could not read | 80,000 |
| from 4344967296, and each 1000000000 above | bad shots and resumed jobs, with the first four rows' features | 267,000 |

About a quarter of each row's seeds are from ten million below that start. Before this run, four campaigns of 190,000 to 640,000 seeds had failed about 40 times, and
one of those failures had lost an MPI job's saved output. The journal has the causes: [those with node sets](what-seeds-with-node-sets-found.md)
and [the others](hung-samples-and-late-requests.md). The rate fell from one in 15,000 to one in 170,000, so other seeds will find more.

These are the faults of the million. One that found nothing to hit is not counted. There were also 2,265,436 upgrades of a daemon and 295,500 rollbacks,
61,045 raises of the version among faults, 177,075 jobs that used a cache, and 583,052 MPI jobs that were done.

| kind | in all | of which |
| --- | ---: | --- |
| cache | 115,395 | its disk turns corrupt 31,288; its disk turns empty 31,351; its disk turns old 31,076; some entries rot 21,680 |
| clock | 220,682 | jumps 220,682 |
| disk | 2,145,247 | a replica forgets a commit that it alone could pass on 175,821; a saved copy rots 41,723; comes back corrupt 115,128; comes back empty 115,661; comes back old 225,179; full, on a gateway 109,627; full, on a node 220,569; full, on a node (never undone) 27,671; full, on a replica 217,616; full, on a replica (never undone) 30,615; partials rot 105,231; results are slow to sync 149,634; syncs are slow 220,220; syncs fail 390,552 |
| kernel | 886,278 | crashes 443,423; hangs 442,855 |
| kill | 2,420,418 | a replica 176,242; a replica (never undone) 28,295; a site's leader 180,484; a site's leader (never undone) 30,387; a standby gateway 193,724; a whole site 213,548; a whole site (before the audit) 905,239; a whole site (never undone) 17,049; a whole site (until every job has ended) 80,017; all leaders at once 174,367; all leaders at once (never undone) 30,988; nodes 190,656; nodes (never undone) 27,951; the scheduler 162,023; the scheduler (as the version is raised) 9,448 |
| link | 463,370 | cut 218,686; cut (never undone) 11,858; cut one way (never undone) 12,027; slows down 220,799 |
| message | 198,861,166 | doubled 65,310,790; late and overtaken 67,207,470; lost 66,342,906 |
| nodes | 786,122 | all but stop (never undone) 27,861; join 222,184; lose their connections 196,742; one fails every kernel 116,711; one fails every kernel (never undone) 26,938; slow down 195,686 |
| partition | 1,291,267 | flapping 217,295; one site, one-way in (never undone) 5,513; one site, one-way out (never undone) 5,660; one site, two-way (never undone) 5,709; one-way in 218,617; one-way out 218,955; the scheduler's site 185,323; three-way 215,663; two-way 218,532 |
| pause | 1,305,249 | a replica 192,135; a site's leader 187,039; a site's leader (never undone) 30,504; a standby gateway 209,590; a whole site 214,367; a whole site (never undone) 16,971; nodes 195,112; nodes (never undone) 28,097; the scheduler 191,274; the scheduler (as the version is raised) 9,812; the scheduler (never undone) 30,348 |
| power cut | 703,867 | everywhere 203,890; everywhere (before the audit) 499,977 |
| survey | 349,564 | out of reach 104,887; rewritten with no change in its stamp 244,677 |

[The journal](what-the-simulator-found.md) has the bugs that earlier campaigns found.

## Nights

At 13e91c0 the simulator was within two points of the lab, except on `bad-night` and `dense`,
where it was three or four too hopeful.
The full-size night takes a minute to simulate, and a shrunk one a second or two.

`make test` also holds the night to what is promised of leaders and unsaved work: a frozen leader is
replaced within 3 s, all leaders at once within 6 s, and no site ever holds more unsaved work than it
does in a tenth of the floor (80 s at most, of the 133 allowed, at full size).

### 200 random nights

`sim random 200 --first 7000 --shrink 20 --thin 10`: the median is **1.067**, nine in ten are within 1.109, and the
worst is **1.251**. The scheduler was tuned on nights 0 to 99, and not on these.

[The journal](few-large-blocks.md) has the figures for the uneven nights (`--uneven`), which are reported apart.

### Headroom

`sim night workloads/headroom.toml` is 16 sites, 10,000 nodes, 4 TB and a million chunks. It takes
4,029 s, **1.012** times the floor (at 13e91c0, and 16 minutes to simulate). With `--shrink 40 --cpu`, which keeps the
million chunks, the ratio is 1.018, and the leading replica's longest single step, a new plan included,
takes **26 ms** of processor time.

**At 100,000 nodes** (the same sites with ten times the nodes, and 400,000 chunks of 0.4 MB that each take
as long as the night's), the site leader gives out first: it is one thread, for up to 12,000 nodes. In
a job's last rounds it asked every busy node at every heartbeat whether it should have another chunk.
That took 97% of a profile, and the run was abandoned after 17 minutes. The asking is now bounded
(5fab398), and has since been [replaced](one-leader-on-slots.md). The scheduler
never sees nodes, and did not show in the profile. No ratio has been measured at this size.
