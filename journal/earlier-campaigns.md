# Earlier campaigns of faults

This was the page on testing the promises until early in 0.4. [The present page](../docs/results/proof.md) has only the latest outcomes.

Promises 1 (done means saved), 2 (every chunk once, in a fixed order) and 4 (a minority commits
nothing) are judged by one set of checkers, `testing/checkers`, which shares no code with the system.
They are given histories from three places:

| where | what is real | what it cannot show |
| --- | --- | --- |
| [The simulator](../docs/design/simulator.md): 500 seeds in `make test`, a million by hand | the decisions | the daemons, the client and the fabric |
| The fault suite on [the lab](../docs/guide/lab.md), below | processes, sockets, TLS, files, the command line | power loss: a kill keeps the page cache |
| The same recorder [on separate machines](#on-separate-machines) | everything | whatever faults one cannot cause there |

## One vocabulary of faults

`testing/nemesis` names every kind of fault (`gridspan-faults kinds` lists them), and has the only generator of
random ones. A test gives it a list of faults with weights and durations, and gets a schedule as plain data.
Wherever it can be, a fault is expressed as events of the workload format, which `gridspan lab event` also takes.
Every campaign ends with its faults by kind, under the same names.

| test | its list of faults | backend |
| --- | --- | --- |
| the simulator's seeds | `testing/simulator/src/chaos/profiles.rs` | simulated |
| the fault suite | `testing/faults/src/profile.rs`, and scripts | real |
| MPI ranks | `testing/system/tests/ranks/faults.rs`, and scripts | real |
| [the audit](earlier-audits.md) (`make audit`) | scripts | real. Its client and its judge share no code with the rest |

To add a kind, add it to `Fault` and `Fault::all`, to a list, and to each backend that can inject it.

Unless they say otherwise, the figures on this page are from earlier generators, with the same kinds and weights.
A seed's number now draws other faults.

## The fault suite

```sh
make chaos                                   # 24 scenarios, 200 random schedules, and the two nights
gridspan-faults scenarios full_disks          # those whose names contain this
gridspan-faults random 1 --first-seed 56      # one schedule again
```

`make test` runs seven of the scenarios and one schedule. A trial that fails keeps its logs, its record
and its list of faults, and says where. A seed fixes the faults, but not the processes' timing.

Every trial has a lab of five sites, and goes like this:

1. Three users run job after job with the `gridspan` command, at three sites. They retry, give up,
   cancel, submit twice and fetch, and each call is written down. Half of the jobs add 1 to cell *i* in
   chunk *i*. The others sum floats whose bits change with any regrouping.
2. Faults are injected. Those meant for a phase watch one more job, and the trial fails if they miss it.
3. All is healed. Every replica must vote again, every job must end, every result must be fetched,
   all scratch data must go, and no daemon may have crashed unless its disk was broken.
4. The checkers judge the record.

| phase | it has begun when | the fault hit it because |
| --- | --- | --- |
| broadcast | a piece of the model is on a disk at another site | afterwards no kernel has started at any such site |
| midway | an eighth of the chunks are computed | afterwards some are still to be computed |
| reduce | all are computed, and a replica is writing a partial | that write hangs until the fault is in force |
| save | a replica is syncing the result | that sync hangs until then, and the job must not be done meanwhile |

A small preloaded library makes writes and syncs hang or fail, and wall clocks jump. A full disk is a
real one, of 32 MiB.

| what must hold | scenarios in `testing/faults/src/scenarios` |
| --- | --- |
| A site's leader, the scheduler, or all leaders die or freeze | six, each in all four phases. The victim stays down until the job is done, and then wakes |
| A new leader keeps what the nodes computed | with the replicas' disks hanging, so that nothing is safe, at most one chunk a node is computed again |
| Nodes die, pause, return and join; a site is lost | two, in all phases |
| A result survives | each site in turn is destroyed as soon as a job is done; then everything restarts without the submitter's |
| Partitions | two-way, one-way in and out, three-way, flapping; exit code 4 or a killed client, then a retry; a site with one link left |
| The survey is out of reach | the job waits, says why, and gives no result |
| Empty, old and corrupt disks | three: the scheduler's, a leader's and nodes' together, in all phases |
| Caches | two: one survey is run again and again and rewritten through a mapping, while caches rot, vanish, come back old or corrupt, and meet full disks. `make chaos` also plants a cache that trusts stamps, which the first must catch |
| Full disks, failed syncs, jumping clocks, a compacted log | one each |

`testing/system/tests/replicas.rs` adds damaged copies and their repair, and `tests/jobs/faults.rs` a
killed client. A clock that jumps back to before the certificates were made stops new connections, and
so is set right before its job must end.

A random schedule is seven overlapping faults, the first in a phase, and one backup of the disks. A third of these labs have three
replicas. Schedules keep to [the fault model](../docs/design/faults.md): one log is lost at most, and with three
replicas nothing else happens until it has been replaced.

## Results

**512 random schedules** (seeds 5000 to 5511) ran at 8f758b2, six at a time on each of 32 machines of eight cores. **511 passed.**
They made 39,834 calls, of which 466 were refused submissions, and finished 6,844 jobs. None gave a wrong, doubled or lost result.

In 5261 a corrupt disk changed the digit in a cache's header, and the gateway took that for a newer release and would not start.
[That is fixed](the-last-checks.md), with a unit test; the schedules were not run again.

| fault | in all | of which |
| --- | ---: | --- |
| clock | 188 | jumps 188 |
| disk | 668 | comes back corrupt 163; comes back empty 174; comes back old 179; syncs fail 152 |
| kill | 1,098 | a replica 124; a site's leader 222; a standby gateway 128; a whole site 114; every process 133; nodes 107; the scheduler 270 |
| link | 282 | cut 149; drops to 1 Mb/s 133 |
| nodes | 156 | join 156 |
| partition | 1,112 | flapping 168; one-way in 205; one-way out 202; three-way 141; two-way 396 |
| pause | 765 | a replica 91; a site's leader 172; a standby gateway 73; a whole site 95; every process 84; nodes 87; the scheduler 163 |
| phase | 512 | broadcast 128; midway 128; reduce 128; save 128 |

An earlier campaign, at 47c8d98, passed 195 of 200. Three of its failures were schedules outside the fault model, and in two the replicas kept deposing their
leader. [The journal](breaking-real-processes.md) has both.

### The suite can fail

Five of the simulator's planted bugs were switched on in real daemons, each under one scenario, once:

| bug | outcome |
| --- | --- |
| done before sync | caught: the job was done while a majority's syncs failed |
| combining in arrival order | caught: 1,444 of 2,048 cells were wrong |
| a partial added twice | no verdict: the trial ended early, for want of a leader |
| a minority accepting a job; a rolled-back replica voting | **not caught**. They need coincidences that only the simulator's thousands of seeds bring about |

### Takeovers

`gridspan-faults takeover workloads/halvard.toml` (thin 50, under load, at 13e91c0) times from just
before the fault until a user's `status` shows the successor, with all of its site's nodes. The longest:

| victim | trials of each | killed | frozen | bound |
| --- | ---: | ---: | ---: | ---: |
| a site's leader | 12 | 0.46 s | 2.06 s | 3 s |
| the scheduler | 2 | 0.46 s | 0.96 s | 3 s |
| all seven at once | 2 | 1.68 s | 2.17 s | 6 s |

### The same bits

`gridspan-faults same-bits` runs a workload with and without its events. At shrink 100 and thin 20, with
seed 1, `leader-death.toml` (5 events) and `bad-night.toml` (3) each gave the digest that they give
without them, `78283bef…`.

### Unsaved work

`gridspan-faults unsaved workloads/night.toml` samples each site's `unsaved` through a night, and compares
the most with the site's work in a tenth of the floor. One run at 13e91c0, with `--shrink 20 --thin 10`, on a
shared machine; chunks, against the bound: aberdeen 41 of 100, bergen 55 of 167, delft 97 of 164, halifax
69 of 103, luanda 74 of 110, oslo 176 of 298. The simulator holds the same bound in `make test`.

## On separate machines

On a machine at each site, with `$GRIDSPAN_HOME` of a user who has the same name everywhere:

```sh
gridspan-faults record --site oslo --record oslo.jsonl --dir /exported/folder --seconds 300
# Cause faults meanwhile, undo them, and gather the records. Then at any one site:
gridspan-faults audit --site oslo --record audit.jsonl oslo.jsonl bergen.jsonl …
gridspan-faults check --replicas bergen,oslo,aberdeen,delft,halifax --faults faults.jsonl \
    oslo.jsonl bergen.jsonl … audit.jsonl
```

The recorder syncs each line, and writes a submission down before it makes it. So it may lose power
too, and be started again on the same file. Times are Unix seconds; `--clock-offset-s` corrects a
machine's clock. Listing faults only makes the check stricter, since it shows where a refusal was due.
Read a fault's start once it is in force, and its end before it is undone:

```json
{"start_s": 1799062497.8, "end_s": 1799062512.0, "kind": {"Cut": {"from": ["oslo"], "to": ["bergen", "delft"], "one_way": false}}}
{"start_s": 1799062520.1, "end_s": null, "kind": {"SiteDown": "delft"}}
{"start_s": 1799062530.4, "end_s": 1799062533.0, "kind": {"ReplicaDown": "oslo"}}
```

## Promise 3: ranks never diverge

`testing/system/tests/ranks` runs [a program](../testing/system/tests/ranks/ledger.c) of six ranks on
three sites of the lab, through `gridspan mpirun`. Each rank's state depends on every value that it has
received. The library logs each collective with a hash of what arrived, and the program notes what it
saved and what it resumed from. `testing/checkers/src/ranks.rs` then demands that:

- each rank sees a communicator's calls in order, and all ranks of an incarnation see the same;
- from its checkpoint on, each rank of each incarnation sees what it saw in an undisturbed run;
- a restart gives every rank the checkpoint that the scheduler names, all of one incarnation and as it
  was written, and never one older than `status` has reported as saved;
- the fetched output is that of the undisturbed run.

**At observed phases** (`make test`; a fault that misses its phase fails the test): the root in
mid-broadcast; a site's leading rank, and its leading gateway, in mid-reduce; a site killed, and one
paused and woken, while half the ranks have written a checkpoint; the site that wrote the last
checkpoint, for good; the scheduler twice during a restart; and links choked in mid-reduce, which may
cost no restart. Cut-off ranks that stop by themselves,
and `--max-restarts`, are in `testing/system/tests/mpi`.

**At random** (`make chaos-ranks`, which `make chaos` includes; `RANK_SEEDS=7..8` draws one again):
60 schedules over both MPIs, both mappings and the three ways of checkpointing, with `--outage-limit 4`.
Some faults fall into the recovery from another, or into the saving of the output. Twelve schedules have
only faults that may cost nothing but time, and must end without a restart.

| faults | how many |
| --- | --- |
| kill a rank; a node; a leader; the scheduler; every process | 14; 20; 21; 10; 11 |
| kill a site, with its disks kept; empty; old | 9; 10; 3 |
| pause a rank; a node; a leader; a site, past the limit | 10; 15; 9; 20 |
| pause a node; a leader; a site; the scheduler, within it | 9; 11; 10; 4 |
| partition within the limit; past it; past it and one way | 11; 10; 19 |
| cut a link; slow it to 1 Mb/s | 8; 11 |

These 245 faults cost 140 restarts. 69,539 logged calls were checked, with **no breach**, and every
job finished. The machine was shared, at a load of about 450 on 32 cores.

| until every rank was gone | halts timed | median | worst | promised |
| --- | ---: | ---: | ---: | ---: |
| from the death of a rank, node or leader | 29 | 0.35 s | 0.77 s | 10 s |
| from the start of a silence, or a whole site's death | 36 | 4.4 s | 9.5 s | 14 s |
| from the waking of paused nodes | 10 | 0.08 s | 0.35 s | 10 s |

With the common generator, at f3410ea, the 60 schedules again had no violation: 248 faults, 142 restarts and 73,850 logged
calls. The worst halts took 0.4 s, 9.5 s and 0.08 s, in the order of this table.

The 100 schedules that compare a job's folder with one machine's all passed at 780c888, with 219 restarts and 104,061 logged calls.

**The checker can fail.** `make chaos-ranks` also builds the programs with two planted bugs, and demands
that each is caught: a leader that is handed the previous call's message, and a node that files a rank's
checkpoint under the number before.

**Limits.** Ranks on a paused node cannot be stopped until it wakes.

## Fuzzing

All 19 [targets](../docs/design/security.md#fuzzing) ran for 200 s each on the code of 1720aed with the client's changes of
dbdf1b3, four at once, on a machine that was overloaded fourfold. So each had well under a core, and these runs are short.
Four ran for another 260 or 300 s on dbdf1b3.

| target | inputs | edges covered | inputs in the second run |
| --- | ---: | ---: | ---: |
| `archive` (new) | 21,786 | 1,591 | |
| `base` | 2,686,533 | 742 | |
| `broadcast` | 1,454,005 | 1,456 | |
| `cache` (new) | 590,239 | 1,971 | |
| `changes` (new) | 47,209 | 1,052 | |
| `disk` | 2,037,380 | 1,352 | |
| `folder` (new) | 872,487 | 3,034 | 2,559,553 |
| `gateway` | 47,916 | 11,400 | 426,109 |
| `launcher` | 784,918 | 1,477 | |
| `manifest` | 15,160,496 | 806 | |
| `options` (new) | 526,310 | 4,522 | |
| `partials` | 504,456 | 2,082 | |
| `replica` | 4,522 | 19,036 | 29,656 |
| `router` | 403,701 | 5,411 | |
| `seismic` | 3,452,550 | 572 | |
| `software` (new) | 94,448 | 1,480 | |
| `texts` | 234,043 | 9,893 | |
| `values` | 479,258 | 25,705 | 1,129,781 |
| `worker` | 4,481,848 | 2,756 | |

They found no fault in the product. They found these in the fuzzing itself:

- `make fuzz` had not built since its folder was moved, so `base` had never run.
- `values` failed ten times on a check of its own that was wrong: it demanded that a command to raise the version to an
  unknown one be readable again. Such a command is unreadable by design, and a leader refuses to propose it. The second
  run had the corrected check.

Two bugs were planted, to see that the new checks can fail. `changes` caught a delivery that follows a link out of the
folder, and `archive` a relocation that does, each within a minute.

Earlier runs found three faults, which are fixed and kept as tests: a gateway's panic at a job with no chunks or too many,
and two overflows in a replica's sums of a report's counts.

## From a fresh clone

Each target was the only command in a new clone of 13e91c0, on a minimal Debian 12 (`debootstrap --variant=minbase`
with `git`, `make`, `ca-certificates` and Rust) with empty caches, as root. No package was missing. Each also ran in such a system under
`taskset` on 2 cores. The machine's other cores were busy throughout. Each ran once at that commit.

| command | fresh | on 2 cores |
| --- | --- | --- |
| `make demo` | passed in 3 min 53 s, on 6 cores | passed in 54 s, with warm caches |
| `make test` | passed in 16 min, on 12 cores | passed in 43 min, with empty caches |

One run says little about rare failures. Earlier runs on 2 cores failed, and each time the system or the lab was fixed and the test left as it was:
[a scheduler that fell behind](a-starved-scheduler.md), [three faults in probing links](probes-and-shared-uplinks.md),
and [an endless chunk that took every node](a-chunk-that-never-ends.md). To find them, run the Rust tests side by side, each set on two cores of its own:

```sh
for core in $(seq 0 2 16); do RUST_TEST_THREADS=2 taskset -c $core,$((core + 1)) cargo test --workspace --release --no-fail-fast >$core.log 2>&1 & done
```

Of nine such sets two failed at cbc7e96, and none at 91180c3.

## Fault tests that were replaced

Each change was read again afterwards, with the two questions below. They were not run again for this.

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| cefd5a8: three replicas recover before and after a lost log | Yes. It demanded progress after a second replica had restarted, which [the design](../docs/design/faults.md#every-start-is-suspect) forbids without an operator. | **No.** Seeds, draws and checkers are the same, but with three replicas a lost log now overlaps no other fault. Only a second replica's restart had to go; partitions, freezes and gateways' deaths went with it. It has since been tightened, so that only a replica's restart is kept apart from a lost log; seeds 185 to 199 then passed. |
| 47c8d98: a disk fills in the broadcast | Yes. It watched a folder that the small disk hides from all but its own host, so it never struck. | In its demands, yes: the job must be done, and right, with 3 MiB of room for a model of 6. But unlike other faults in a phase, **nothing confirms that it hit**: it would pass if that site never fetched the model. |
| 830b248: both of those, the simulator's old disks, and the drained job | They were weaker than they needed to be. | Yes, by [the audit's](earlier-audits.md) reading. Only an empty or damaged disk is kept apart from a restart; `status` must say that the model met a full disk; a backup of a replica's present identity is restored at any time; and the replica dies in the drained job, whose site must keep its count. |
| 8723431: a glob passes a frozen host | Yes. Its relative glob could match in that host's own export, so it demanded [the breach](globs-and-silent-hosts.md). | Yes, by the same reading. The same glob must now be refused, and must go ahead when it names the shared folder. |
| f925baa: a rank notes its state before handing it over | Yes. Under `--checkpoint-on`, rank 0 could rightly save the state of a rank that had not yet noted it. | Yes. The calls, their order, the seeds and the rules are the same, and the note holds the very state that is handed over. |
| The gateway's death in mid-reduce asked who leads before the links were choked | **No.** It had found a bug. | It is restored, and the fabric is fixed. |
| a96884f: the lab favours gateways and replicas only in a crowd, after `all_refuse_in_a_three_way_partition_and_flapping_harms_nothing` saw refusals at 10.3 to 10.4 s on two busy cores | The test was right, and is untouched. The lab was unfair: since cdb71af each gateway and replica had as much of the cores as all clients together. With such shares, 4 of 18 trials refused after 9.6 s or more, and 2 failed. Without, 13 of 13 passed, and the 10 that were timed took at most 8.35 s. These are few, and the two failures fell in the same second, so the cause is likely and not proved. | In its demands, yes: limits, faults, load and seeds are the same, and a small lab starts its daemons as before cdb71af. Gateways and replicas now get less of the cores. **Clients get more, so this bound is easier to meet.** The client counts its 8 s from its first call, so on a starved machine a right refusal can still come after 10 s. That is not fixed, and no test now provokes it. |
| 5346d55: a simulated fault that is never undone takes no majority | Yes. In a handover two replicas think that they lead. Seed 10780 killed both, of three, and demanded progress, which promise 4 forbids. | Yes. Limits, seeds, draws and checkers are the same, and 454 other seeds kept their course. That seed passes whichever of the two is killed or paused. |

The test that jobs leave no files behind was also replaced (0e5f191). It allowed fewer than 48 bytes on the
gateways' and nodes' disks, which their permanent identity files alone exceed; it now demands exactly the
bytes that were there at first. That is the stricter of the two.
