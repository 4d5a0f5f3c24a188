# Checks of 0.3 and 0.4

The runs of [the fault suite](../docs/results/proof.md) and [the audit](../docs/results/audit.md) on those releases, what they found, and the tests that were replaced.

Unless they say otherwise, the figures on this page are from earlier generators, with the same kinds and weights.
A seed's number now draws other faults.

## The fault suite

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

## Ranks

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

## Fuzzing

All 19 [targets](../docs/reference/lab.md#fuzzing) ran for 200 s each on the code of 1720aed with the client's changes of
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
| 830b248: both of those, the simulator's old disks, and the drained job | They were weaker than they needed to be. | Yes, by [the audit's](../docs/results/audit.md) reading. Only an empty or damaged disk is kept apart from a restart; `status` must say that the model met a full disk; a backup of a replica's present identity is restored at any time; and the replica dies in the drained job, whose site must keep its count. |
| 8723431: a glob passes a frozen host | Yes. Its relative glob could match in that host's own export, so it demanded [the breach](globs-and-silent-hosts.md). | Yes, by the same reading. The same glob must now be refused, and must go ahead when it names the shared folder. |
| f925baa: a rank notes its state before handing it over | Yes. Under `--checkpoint-on`, rank 0 could rightly save the state of a rank that had not yet noted it. | Yes. The calls, their order, the seeds and the rules are the same, and the note holds the very state that is handed over. |
| The gateway's death in mid-reduce asked who leads before the links were choked | **No.** It had found a bug. | It is restored, and the fabric is fixed. |
| a96884f: the lab favours gateways and replicas only in a crowd, after `all_refuse_in_a_three_way_partition_and_flapping_harms_nothing` saw refusals at 10.3 to 10.4 s on two busy cores | The test was right, and is untouched. The lab was unfair: since cdb71af each gateway and replica had as much of the cores as all clients together. With such shares, 4 of 18 trials refused after 9.6 s or more, and 2 failed. Without, 13 of 13 passed, and the 10 that were timed took at most 8.35 s. These are few, and the two failures fell in the same second, so the cause is likely and not proved. | In its demands, yes: limits, faults, load and seeds are the same, and a small lab starts its daemons as before cdb71af. Gateways and replicas now get less of the cores. **Clients get more, so this bound is easier to meet.** The client counts its 8 s from its first call, so on a starved machine a right refusal can still come after 10 s. That is not fixed, and no test now provokes it. |
| 5346d55: a simulated fault that is never undone takes no majority | Yes. In a handover two replicas think that they lead. Seed 10780 killed both, of three, and demanded progress, which promise 4 forbids. | Yes. Limits, seeds, draws and checkers are the same, and 454 other seeds kept their course. That seed passes whichever of the two is killed or paused. |

The test that jobs leave no files behind was also replaced (0e5f191). It allowed fewer than 48 bytes on the
gateways' and nodes' disks, which their permanent identity files alone exceed; it now demands exactly the
bytes that were there at first. That is the stricter of the two.

## The audit

**It has not been run in full on 0.4.** The parts `folder-keys` and `mpi-files-unshared` pass. `three-replicas` gave no wrong answer in 230 jobs, but reported seven breaches:
four came from a seismic job that now needs `:unsorted`, and has it; two from `mpirun --checkpoint-on` exiting with 5 after a restart, where the audit demands 0; and one from a library
that a kernel could not load. It has not been run again. Separate scripts, which are not kept here, ran 347 jobs under 110 faults, with crops, series, dense results and sick parts.
Every result was exact, and they found [one stall](../docs/reference/replicas.md#slow-and-hung-parts). Only 36 of those jobs ran on the last change to the product. The rest of this page is about 0.3.0.

It was run twice, the second time on 780c888. **That round found no wrong answer, and one breach.** The product has changed since only in the command that
had that breach, and **only the part `upgrade` has been repeated after that fix.**

| commit | where | faults | judged jobs | single checks | breaches |
| --- | --- | --- | ---: | ---: | --- |
| 1720aed | ten machines of 2 cores | [nine steps](../docs/results/audit.md#running-it), with 73 power cuts | 2,430 | | 3, since fixed |
| 11ffb98 | the lab, 49 parts | 636 | 1,148 | 1,123 | none; a fourth had just been fixed |
| **780c888** | ten machines of 1 core | the same, with shorter pauses | 1,159 | | none |
| **780c888** | the lab, 49 parts | 637 | 1,066 | 1,119 | [one](#open) |

That does not show that no breach is left: see [what is not attacked](../docs/results/audit.md#not-attacked).

- **On the machines,** about half of the jobs are those of [the fault suite's recorder](../testing/faults/README.md#on-separate-machines), and the rest the audit's own.
  In both rounds an unsynced control file had lost its bytes at all 61 starts at which it was looked at. The first round's hosts
  could not start after step 1, so it was begun again with that one file synced by hand. The second had no such help.
  Power cuts spoilt the folders of five of the six MPI jobs that they interrupted in the first round, and of none of four in the second.
- **The lab's last faults** were 473 kills, 88 of disks, 22 pauses, 19 of links, 17 partitions, 12 unseen changes to surveys, and 6 of caches. Some only set the scene.
- **The last breach** failed five checks of `upgrade`. It also left an old replica running, whose successor the script then started too soon. With three replicas down,
  80 of that part's 212 jobs could not be asked for at the end, so the table leaves all 212 out. None had a wrong output. One more run of the part judged 178 jobs and found nothing, which does not close the breach.
- **One check on 11ffb98 failed, and was wrong.** To see that a moved survey is found in a cache it counted the bytes on loopback, and
  so also the 128 MiB with which a gateway measures its machine.

## Breaches

A part is run by `make audit PARTS=NAME`.

### Open

**`upgrade finish` can be refused for a gateway that has been upgraded.** In one of five runs of the part `upgrade`, it named one as running the older release at every try for
30 s, though that gateway had been working with the new one for over 20 s before. Probably another daemon still listed a connection to the old process. How long that can last is not known.
It costs time, and no answer. Since fb28481 the command believes a gateway or a replica that answers for itself. A unit test shows that, and the part then passed once, with 215 jobs. One pass proves little of a breach that came once in five runs, so it stays here.

Ways to exit 0 wrongly that no check tries are [in the journal](a-survey-that-stamps-cannot-watch.md#what-is-left).

### Found and fixed

The latest come first.

| what | fixed in | part |
| --- | --- | --- |
| `gridspan wait` exited with 0 and brought nothing back, if the user's machine had lost power just after `mpirun` began | 1bd36ce | separate machines |
| A later power cut there gave false conflicts and exit 5. A second `wait` then exited with 0, and left a file that the job had removed | 1bd36ce | separate machines |
| After a power cut soon after the first `gridspan up`, the host refused to start | 9abac5d | separate machines |
| `upgrade finish` exited with 0 a moment before the new features worked | 3ca394a | `upgrade` |
| An MPI job never started at a node that lacked the path of its folder or of an export, unless that path was in `/tmp` | f91dadeb | `folder-faults` |
| Bytes that a rank had written, and that then rotted on its node's disk, came back with exit 0 | f91dadeb | `folder-damage` |
| Two hard links to one file came to differ when a rank wrote through one, with exit 0 | f91dadeb, which refuses the write | `folder-changes` |
| A user whom an export's rules shut out fetched the survey: a rank linked to it, and the node saved the link's file | 05a09ef | `export-rules` |
| What a rank wrote to `../file` or `$HOME/file` was deleted, with exit 0 | 05a09ef | `mpi-files` |
| A link to another site's output was dropped, and so was an output folder that a rank had made a file | b3f31e5 | `mpi-files` |
| `mpirun` with a used id and other standard input printed the old answer | 237c795 | `ids` |
| A used id gave the old result after an exported input, model or kernel was changed through a mapping | 078e68f | `ids` |
| A survey on a disk that was changed through a mapping in mid-run gave a mixed result | 731fa5b | `mapped-writes` |
| The same on a file system in memory | [two more readings](a-survey-that-stamps-cannot-watch.md) | `mapped-writes` |
| A file in the user's `--output-dir` lost its earlier lines when a rank at another site appended to it | `mpirun` keeps the earlier file, and exits with 5 | `mpi-files` |
| A glob such as `lines/*/shot` left out a line whose folder was a link to nothing | b3f31e5 | `odd-jobs` |
| [An urgent job's last chunks](shares-starvation-and-overload.md#an-urgent-jobs-last-chunks) never preempted endless jobs | c39d247 | `preemption` |

The fifteen breaches of earlier rounds are listed in this page as of 303789c. Their parts still run.

## Fault tests that were changed

Each change was read again afterwards, apart from making it, with these two questions. The verdicts come from
reading, unless they say otherwise. Those before 303789c are in this page as of that commit.

### Since 3f98f47b

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| The MPI tests and the audit use the shared folder, and no longer `--send` and `--output-dir` (eeb64f35) | Obsolete for the default. Not for `--no-shared-folder`, which keeps the old code | The faults are the same, and several checks demand success where they allowed a failure. But the attacks through collected links were dropped until 00863f07, and the audit's checks of lost files until `mpi-files-unshared` |
| A replica whose disk a schedule has filled may stop (01281b74) | Yes: one that cannot write its log stops by design. The older schedules fill no disk | Not at first: any end of that replica was excused. Since 00863f07 only as many are as its log explains |
| The schedules' program deletes its restart file after `MPI_Finalize` (12609d4d) | Yes: rank 0 could delete it before another rank had read it, on one machine too | Yes: the same seeds, limits and checks |
| A host without namespaces, and a sent file, are tested with `--no-shared-folder` (1f4b290d) | Obsolete: that host cannot mount, and files are sent only then | Yes: no assertion changed |
| Gateways admit other sites' users (843ef29a) | Obsolete: that is now promised | Yes: nodes must still refuse them, gateways must still refuse other sites' nodes, and only users' own calls are opened |
| A user's certificate is renewed by any command, not by `renew` (843ef29a) | No | Yes: the job must still outlast it, and the idle user be shut out |
| Two nights with swinging paces gain seeds (5409eea2, a4442d3b) | No | Stricter: the same limit, and the old seed stays |
| The simulator's seeds gain MPI jobs (1e86bc88) | No | Yes: only a new range of seeds has them |
| The audit's waits for a checkpoint and for a list of skipped chunks no longer use `jq -e` (f19cc49) | Yes: it succeeds on empty input, as running it shows. So a fault could come before the job had begun | Stricter: the same limits and faults, and silence no longer passes |
| In the audit's `mpi-files`, a shell that may not write above its folder exits with 1 (f19cc49) | Yes: the shell's own 2 was taken for bad arguments | Yes: a job that exits with 0 must still have both files |
| In the audit's `export-rules`, a rank looks for the closed file by a glob (25cdd21) | Obsolete: a command that names it is refused before any rank runs | Yes: the rank must still fail, and the refusal is demanded too |
| The simulator gives its replicas the membership, and the gang scheduler's tests say that no divisible job outranks theirs (0f72505) | In part: real replicas have the membership. Those tests have no divisible job | Yes: no fault, seed, limit or checker changed, and six tests were added |
| The simulator's user looks a job up before cancelling it, and the history waits for open cancellations (8bb8191) | Yes: two seeds were judged on a history that lacked a call. The real client now does the same | Stricter: a cancellation that reaches a resumed job is no longer excused. The seeds with upgrades, which were minutes old, got shorter spells of faults |
| A chunk that was passed on must be backed up within 30 s (500c60a) | Yes: its planted bug only delayed the job, and passed | Stricter |
| The gang scheduler's tests have one replica with every file (96954f5); a test of named files gains three cases (da9e5a4) | Obsolete: sealing now asks the replicas; no | Yes: no assertion changed |
| A seed's jobs must end within 120 s of healing, or twice their computing time on the sound nodes if that is more (baa8736) | Yes: a lasting fault could leave too few nodes to do the work in 120 s | Not until 8f758b2: it counted chunks that were already done. It is still looser where the work that is left takes 60 to 120 s. A job that never ends still fails |
| A second `wait` for an MPI job must now point to `fetch` (8502c43) | Obsolete: its silence hid that it wrote nothing | Yes: the `wait` that delivers must still be silent, and two demands are added |
| A test's kernel is copied once, not before each of two jobs (4963460) | Probably: a copy over a running program fails. The failure's message was lost, so that is not shown | Yes: the same fault and assertions |
| A cache of a newer layout has its header twice (4b24dc5) | Obsolete: one damaged digit passed for a newer release, and no such layout exists yet | Yes: it must still be refused, and the damaged one accepted |
| A site that has no leader yet also has no replica (fea3fb9) | Yes: the script passed without its fix | Stricter: it must now fail when the bug is planted |
| Damaged copies are also fetched over slow links (6b8768c); a full node's sessions must last (03b1b57) | No | Stricter: both only add |

Two of the audit's own checks changed last. In both the old one was wrong, and the new one is as strict.

- `moved-surveys` takes the gateway's own count of imported bytes in place of loopback's. Under 2 MB may cross, where about 2.6 could, and another survey must cross whole.
- `upgrade` waits a second for a killed replica to die before it starts the next.

### From 7612ed9 to 3f98f47b

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| [One generator](one-vocabulary-of-faults.md) draws every random fault (9f72e37) | No | In all but the next two rows. The old and new lists were compared entry by entry: kinds, weights, durations, disks and limits on halting. No scenario or checker changed. Every seed draws other faults |
| The fault suite's double partition became a three-way one (9f72e37) | No | Not at first: the two cuts could be one-way and end apart. Such double partitions are now drawn again, beside the three-way one |
| The seeds that once found a bug no longer replay it, and scripts stand in for them (04cf83d) | Yes: their courses had already shifted, and one script passed with its bug | The seeds alone are not. Each of the eleven bugs has a script that must fail when the bug is planted. They were run on e55052b and did, and the seeds caught the nine other planted bugs |
| Results are slow to sync in 15% of the seeds (4ca9558) | No, but the redrawn seeds had stopped catching "done before sync" | Yes: a fault is added, and the seeds and limits stay |
| Simulator: the hung nodes that are killed after 45 s are judged by the resumed job (b0c8100) | Yes: it demanded an end that the rule for condemning a chunk forbids | Yes for jobs that are not resumed. A resumed one gets the same allowance, on the same condition. Its user does wait for as long as those nodes hang |
| A retry from another site names the first site's input (7d70f0c) | Obsolete: a file that is not there makes it another job | Yes: the same faults and checks |
| Chunks and software rot with the host's memory turned off (cd4ddc0, 19284c1) | Obsolete: they are no longer on a disk | Yes, and each has a twin that damages the copy in memory |
| A cache's test counts different chunks, not bytes (10a9ae3) | Probably: a second attempt may fetch a chunk again. The failures' logs do not show that this was why | **No:** it allows 4 repeats in 32, and does not tie them to second attempts. An earlier line still demands a run in which exactly 16 cross |
| A lossy link of under 40 ms may be 3% less full (8a71255) | Obsolete: [headroom](sharing-a-link.md#headroom-on-short-lossy-links) is now left on purpose | No, by those 3%. The test of a rival's share gained three such links |
| The upgrade test waits for killed nodes to leave the count (05e8ee5) | Yes: it read a count that was up to 150 ms old, and the logs show the old nodes refused | Yes: no assertion changed |
| A caught-up chunk's bytes are bounded in the least of up to three jobs (7449e6b); no fault is injected | Probably: it counted probes' padding, and failed 2 of 36 runs | **No.** A defect that comes and goes could pass. It should subtract the padding instead |
| A caught-up chunk may cross 1.1 times, not 1.15 (4ec65ce) | Too loose | Stricter |
| Two builds of one MPI version may share a job (ad29bc9) | Obsolete: that is now allowed | Yes: it must work, and three mixes of versions must be refused |
| A named file is changed at the rank's site, not hidden by a mount (651c6b2) | No | Yes: the same refusal is demanded |
| The audit's failing syncs go through `gridspan-faults` (715ec47) | No | Yes: every host must still be hit |
| The audit damages software in memory too (af59441) | Obsolete: it found no copy on the disk | `software-on-disk` has the old checks unchanged. This change alone was not read again apart from making it |

### From 303789c to 7612ed9

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| The tests of `--retire` and `--admit` became tests of `dismiss` (8208ecc) | Obsolete: the options are gone | Yes, and they add a site's majority and the copying of results |
| An MPI job need no longer warn that files may be missing; a failure waits for the printed output (0e70180) | Obsolete: such a job now fails | Yes: `mpi/losses.rs` demands the failure |
| A result that is too large is refused, and no longer waits (fec9a0d) | Obsolete | Not until 078e68f: nothing tested room that runs out after a job is accepted |
| Tests damage files, lower limits and find processes from outside, and kernels leave word in a shared folder (f72ff58 and after) | Obsolete: a contained kernel cannot | Yes: the same faults and demands |
| A kernel that reads its node's key no longer lists it first (f72ff58) | Obsolete: the key is now hidden | Not until f17e19e: it would have passed with a wrong path |
| A host's copy rots with the host's memory turned off (328679a) | Obsolete: a copy in memory is gone before it can be damaged | Yes; `site/rot.rs` has the other case |
| The operators' tests give nodes one core (99c019e) | Obsolete: with many slots the job ended before the fault | Yes: it restores their timing |
| Caches (c87911b), and a stopped job's partials on the replicas (d071ab1), may outlive the job | Obsolete: both are now promised | Yes: only those are exempt, and their removal is tested |
| The caches' tests allowed 3 to 6 chunks for 3, and repeated a job until none crossed (731fa5b) | **No** | Not until b533c5c restored the exact counts |
| Tests of mapped writes run in memory (731fa5b, 9691898) | Yes: on a disk the file's times now show the write | Yes |
| A stream's relay is no longer chosen by precedence (b03de40) | Obsolete: both relays carry it | Yes: the same fault and demand |
| Simulator: a bad chunk is condemned at two sites (618ca3a) | Obsolete: the rule changed | Yes: the same worlds |
| Simulator: hung nodes are killed after 45 s if the job has a bad chunk | In part: the new rule can forbid an end | Not until 6feee91, which does so only then |
| Simulator: scratch is checked once the late jobs have ended too (f5938b5) | Yes: it counted running jobs' files | Yes, and both groups now share one time limit |
| Simulator: a rotting copy's moment is looked for every millisecond (c87911b) | Yes: it could miss the moment | Yes |
| Simulator: a repeated cancel may have stopped the job before a resume (d5500e0) | Yes: the record was not what the real client is told | Yes: the checkers are unchanged |
| Simulator: "every night ends" became the recorded ratios | No | Yes: it asks that too |

The audit's own older checks changed in three ways. A different job under a used id must now be refused, where it
had to attach, and the same job must attach or get exit 3 while its input's hosts are down. Kernels leave their marks in a
folder that the nodes open to them. Live nodes may keep their one empty folder in `/dev/shm`.
