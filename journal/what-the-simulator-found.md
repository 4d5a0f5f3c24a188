# What the simulator found

The simulator was written apart from the state machines, and ran on them about
fifteen minutes after they first gave a right answer on the lab. No seed has ever given a wrong or lost
result. Nearly every bug was a job that waited for ever, which no test of a healthy cluster shows.

A seed's course shifts with each change of policy, so the numbers below reproduce the bug only at the
parent of the commit that fixes it. They stay in `testing/simulator/tests/regressions.rs`, and the bugs that
could be staged by hand are also scripts, in `testing/simulator/src/chaos/tests.rs` and the reducer's tests. Taking
the fixes out again showed the need: three of the seed tests no longer noticed, twenty minutes after they
were written. Every bug now has [a script that fails without its fix](one-vocabulary-of-faults.md#scripts-that-fail-without-their-fixes).

| seeds | how often | what happened | the fix |
| --- | --- | --- | --- |
| 77, 749 | 2 in 3,200 | A chunk that always fails never failed its job. After a failure it waits for another node; the scheduler saw a waiting chunk and moved it; and the site forgot the failures of chunks that had left. | Failures are kept until the chunk is saved (766f4b4). |
| 404, 537, 805, 823, 1046, 2713, 2852 | 7 in 3,200 | A site's only node was bad. It tried a chunk three times and failed the job, with healthy nodes at other sites. | Such a site gives the chunk up, and the scheduler passes it on. Three *nodes* fail a job, or all that there are after 30 s (766f4b4). |
| 133, 700 | 2 in 3,200 | A reducer found a partial damaged and began to pull a new copy. The removal of the old file came later, and stopped the pull of the same name. The reducer waited for that pull for ever, and the save had no majority. | A discard forgets the pull (a2e2638). |
| 5009 | 1 in 10,000 | Four live replicas had no leader for over 8 s. They take turns to stand, but only the first time: those who voted together all stood together 0.5 s later, and split the vote again. | Turns apply after a vote too (9e6fab7). |
| 121, 596, 756, 1867, 1933 | 5 in 3,000 | All of a site's nodes hung in their first chunks, as on a dead file server. With no chunk timed, none could be late, so nobody was asked to help. | With nothing to go by, a chunk is taken to need as long again (de205d8). |
| 5213 | 1 in 8,000 | A straggler waits for a second node, and a site reports stragglers only once little is waiting. So enough stragglers hid themselves from the scheduler. | They no longer count as waiting (44957f7). One run of `bad-night` went from 1.190 to 1.161, which is within its spread. |
| 22113, 40721, 58688, 82180, 86259, 89703 | 6 in 100,000 | The wait before a delivered partial is sent again grew with every attempt. After dozens had been refused by a full disk, a partial that was then lost stayed unsaved for minutes. | Only deliveries lengthen it (d6b19f2). |
| 52728 | 1 in 100,000 | A node's session broke as it was told to fetch the model, and was back before the next review. The leader saw nothing changed, and did not tell it again. | A lost node's order is forgotten (d6b19f2). |
| 58838, 78084 | 2 in 100,000 | The second fix above took a chunk from every site but one, and so from the site that had been asked to help when it hung there. | A chunk that is running stays with the sites that stand in for it (d6b19f2). |
| 5421 | 1 in 10,000 | A chunk failed on two of a site's three nodes, which get nothing new until another has tried it. The third had hung. With a chunk in hand the site did not count as stalled, and kept its share for ever. An unrelated change led the seed there; the script failed without that change too. | A site is stalled while failures keep as many nodes idle as it has chunks in hand (2222e08). By reading, such a job still waits for the hung node, or its kernel's timeout, if no other site can settle the chunk. |

## Faults that are never undone

The first design injected faults, healed them all and demanded an end; in one seed in twenty a site
also stayed dead. After the first three fixes it passed 9,999 of 10,000 seeds. But healing forgives
a system that merely waits. So half of the seeds now end with a job that meets one permanent fault.
That found the two bugs about hanging nodes within 11,000 seeds.

## The remedy that had never been simulated

Three replicas wait for an operator if one restarts while another has lost its disk, so the seeds
avoided that. Seeds that seek it out, and then apply `--trust-disk`, failed at the first try. A replica
that only waits does not write its new life down, so its next start has the same count, and a random
number decides which is the later. When the dead life won, the replica went back to waiting. A trusted
start now skips a count. Then 394 seeds passed, of which 339 needed the operator. No answer was wrong.

## Where the simulator was wrong

Seven of the first 3,200 seeds failed because it went beyond the fault model.

- Six (360, 433, 536, 574, 1368, 1608) had three replicas. One had lost its disk and been given a new
  identity, and was then rolled back to a backup, which may be from *before* that, while another
  restarted. An old disk with a dead identity is no better than an empty one, and with three replicas
  an empty disk and a restart together need an operator, as `docs/design/faults.md` says. Nothing wrong was
  answered. The simulator now counts such a rollback as a lost identity. With five replicas it injects
  the same as before.
- One (2090) let the copies of a result rot one after another within 25 ms. It meant to wait for each
  repair, and looked only at results that the log had already named.

Two of the first 100,000 (49112, 94446) killed or froze "the site's leader" for good, and hit both of its
gateways, since a deposed one had not heard yet. The site held the job's files, so the job rightly
waited. Only the gateway with the highest epoch now counts as the leader.

The same mistake lay in "the scheduler", and took another 100,000 seeds to show. Seed 10780 struck 5 ms after a handover, and
killed the old leader and the new, of three replicas. The checker said that promise 1 was broken, but nothing was
lost: it was a refusal for want of a majority. Aiming only at the latest term, as for gateways, would also have spared the pair among five
replicas, where losing both must be survived. So such a fault now takes as many as leave a majority (5346d55).

## Details, as of release 0.5

### What is modelled

| part | how |
| --- | --- |
| Links | A fluid, in steps of 5 ms: strict priorities, equal shares within one, shared uplinks, and a relay wherever it beats waiting. A flow's streams go one after another. Headers cost 2%, and loss its own share. |
| Measuring | Capacities are off by up to 3%, and follow a change only when the link is full, or after 10 s. A silence is noticed after 1.2 s and a reset after 80 ms; until then traffic goes into the hole. |
| Messages | Lost, doubled, and late by up to 6 s. They still cross a link whose other direction is cut. |
| Inside a site | 10 Gb/s from each process, ordered sessions that can break, and a pipeline of hosts for the model. |
| Disks | A crash keeps any first few of the log's unsynced writes. A power cut loses or tears the partials of the last 10 s. Disks come back old, empty or corrupt, rot, fill up, and sync slowly or not at all. |
| Caches | The production index and directory, on each gateway. A node that loads an earlier version of a chunk computes a wrong value. Staging and warming cross the links. Hashing takes no time, jobs' files are not cached, and no survey is renamed. |
| Values | Real cells, combined by the production tree and operators: chunk *i* adds 1 to cell *i*, or every chunk adds random floats to 64 cells. Nights carry sizes alone. |
| MPI jobs | The production queue, placement, leases, halts and checkpoints. The site proxies, the rank launchers and the ranks are stood in for: each rank computes, joins in an Allreduce and takes checkpoints, whose files go to the replicas' disks. |
| Clients | Look the name up, submit, retry with the same id or give up, wait, cancel and fetch, from any site. |

**Not modelled:** the daemons' own code, the real client and the fabric (the lab tests those); the collectives' own code and an MPI job's folder;
uploaded files; TCP's reaction to loss; the time that deciding takes, except for plans; the first measuring of the links.
Combining (1.5 GB/s) and writing a result (1 GB/s) run at assumed rates.

### A seed

1. Three to five sites on a random graph, with three or five replicas and up to six nodes each.
2. For 6 to 24 s, jobs arrive while up to fourteen faults are injected: half at random times, and half when a
   job reaches a phase (accepted, broadcast, midway, reduce, save, writing the result, done).
3. All is healed. Every job must end, every replica must get every result, and all scratch must go.
   The jobs have 120 s, or twice the time that the remaining nodes need for their unfinished chunks if that is more.
4. In half of the seeds one more job meets a fault that is **never undone**, and must end regardless.
5. In a quarter of them one survey is then run three times. It is rewritten in places with no change in its
   stamp, and the caches rot, are emptied, fill up and are rolled back.
6. The audit: after a power cut everywhere, the loss of a site, or both, every result is fetched.
7. The checkers of `testing/checkers` judge what the clients sent and got back. They share no code with
   the system, and the lab's fault suite uses the same ones.

The faults come from [the common generator](../docs/results/proof.md#one-vocabulary-of-faults), which has its own random
numbers. So a change to the system leaves a seed's first schedule as it was, though not the seed's course.

Faults stay within [the fault model](../docs/design/faults.md): one replica's disk lies at a time. With three replicas,
none restarts while another's identity is lost, since that needs an operator. A disk from before an
identity was replaced counts as such a loss. The seeds of `chaos/operator.rs` drop that exclusion: they
bring about the wait, check the answers through it, and then start the waiting replicas with `--trust-disk`.

| promise | its checker demands |
| --- | --- |
| 1 | Done only once a majority at two sites has synced the result. No job or ending is ever taken back. A fetch gives the bytes that were reported, and the audit succeeds. |
| 2 | The bits of a level-by-level sum on one machine. No job fails or is cancelled without cause. |
| 3 | Every rank sees the same values in the same order, and those of an undisturbed run. A restart is from one whole checkpoint, no older than any that was reported. The outputs are those of an undisturbed run, after the audit too. |
| 4 | With no majority, a refusal within 10 s. A refused call submits nothing. One id has one job and one ending. |

In the seeds from 500000000 to 999999999, results take 4 MiB. So they are made in tiles. From 700000000 to 799999999 they take 12 MiB, outputs slide over them, and half of the kernels never give the same bits twice.

In the seeds from 3000000000 on, two or three MPI jobs of up to 24 ranks run beside the others, and one in ten has a rank that fails.

In the seeds from 4000000000 to 4294967295, the consortium is also [upgraded](../docs/guide/upgrading.md) among the faults. It is founded
at the previous version. Every daemon is restarted as the new release, one replica at a time, and some are rolled back
and upgraded again. The version is then raised in the log, often while the scheduler is killed or paused. A job that
uses a new feature must be refused until then, and not afterwards, and every replica must keep the raised version.
All daemons run this build's code: one of the previous release differs only in that the production codec must find
its messages and its log readable at that version. The lab's `upgrade` test runs the real previous release.

In the seeds from 4294967296 on, most jobs have bad shots, some of which succeed now and then. Users skip them, or
repair them and resume, and cancel more often. Each resumed job is checked against a reference of its own.

### The checkers can fail

`make test` plants twelve bugs in the production logic, one at a time, and each must break its promise
within the 500 seeds that pass without it. They exist only under the feature `planted`, which only
such tests turn on; search for `is_planted` to read them.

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

### A million seeds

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
