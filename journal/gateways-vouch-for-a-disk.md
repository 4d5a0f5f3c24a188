# Gateways vouch for a disk

**The problem.** With one replica of three away, a reboot of another stopped the service until an operator gave `--trust-disk`. Of eleven ordinary events that leave a majority running on sound disks,
seven needed an operator. A rebooted machine has lost [its mark](witnesses-of-a-start.md), and a disk cannot tell that it is old.

Only something that did not go back can show that the disk has not. So each write is now made known to the gateways of the replica's site before it counts (`site_witnesses.rs`).

| option | |
| --- | --- |
| The gateways sync the mark to their disks | Covers a whole site's power cut. But one restored volume, or one array whose cache lied, takes the replica and its gateways back together, and a done job is lost with no sign. `gateways_that_went_back_with_the_disk_would_lose_a_commit` shows that. |
| **The gateways keep it in their processes' memory** | Chosen. A process that has not restarted has not gone back. It costs no sync, only a round trip inside the site. |
| Every gateway must confirm each write | Any one could then vouch. But a gateway that stands still would stop its replica for a second, and cost an election. |
| **Any one confirms, and all must vouch** | Chosen. Writes never wait for a slow gateway. A reboot while a gateway of the same site is down falls back on asking the other replicas. |
| Leave a gateway that is down out of the set | It may come back as the only one, and must then be allowed to confirm. The other would later vouch for a disk that lacks those writes. |
| A witness at another site | A wide-area round trip on every write. With three sites the only such witness is the third replica, so see below. |

A gateway on the replica's own machine vouches for nothing, since a snapshot takes both back. That is why the mark and [its witnesses](witnesses-of-a-start.md) stay: they are all that a site of one machine has,
and all that is left when a site's daemons restart together, as in an upgrade.

## A snapshot of a running replica

No other replica can tell that from a pause, and it could lose a done job. A gateway can: it knows of a write that the restored process has not made. It refuses that process's notes, so none of its promises leaves, and the replica recovers in full.

- **A leader needs more.** It sends entries before it has synced them. Restored, it would send other entries for the same places in the same term. So entries also wait until a gateway knows that their write has *begun*, which runs beside the sync. A restored leader drops those that never left.
- **A wrong guess:** that a write's number and its time name it. The restored leader's first proposal came before its next tick, had the same reading of the clock, and passed for the original's. The test diverged at once. A write is now named by a hash of all that its process has written.

It is still lost if every gateway that knew has restarted or gone back too, or if one that has restarted answers before one that knows. A restored leader that writes its log and is then rebooted, before any gateway hears of it, keeps entries that it should drop.

## A damaged log after a power cut

Its replica draws a new identity, and the other two, which have restarted too, waited for the old identity for ever. To go on without it would lose a job that only it and one old disk had.

| option | |
| --- | --- |
| A checksum for each record, and repair from peers | A new layout, and a second way to recover. The first record is the whole catalog, so most damage would cost all of it anyway. |
| **Keep the log's identity, term and end beside its seal** | Chosen: 30 bytes in a sector that each append writes anyway. The newcomer answers for its old identity with them, as a disk that may be old. |

The others go on if their logs reach that end. If none does, the entry was either never committed or one of them has lost it, and they wait. They also do if that sector itself is damaged.

## What no design can do

Four of the seven events are a **whole site's power cut while enough other replicas are away.** Going on there can lose a done job. Take sites A, B and C, and two histories:

1. C is lost. B loses its power, and comes back with sound disks.
2. A is cut off from C, and then from B. B and C save a job. C is lost. B loses its power, and all its disks come back as they were when A last heard it.

A has heard the same in both: C fell silent, and later B. All that survives at B is the same too, since a power cut leaves only disks. So A and B act alike in both, and if they go on in the first they lose the job in the second.
With five replicas, let B stand for the sites that restart, and C for those that are away.

The one way out is to forbid the second history: once C is away, B promises A to save nothing without it. That is what taking an absent voter's vote does. But then B and C, a sound majority, stand still if A is lost before C is back, which breaks the promise of a running majority elsewhere.
A promise that lapses after some time T delays that case by T, and helps only with power cuts shorter than T. A T that an election could bear is shorter than any real power cut. A T of minutes would do for a site that has been away for hours; that, and giving its vote to a spare, are not built.

Nor is serving a saved result without a majority, which would ease all four.

## Evidence

`crates/core/consensus/src/tests/gateways.rs` has the scripted cases, and 200 more storms run with gateways that die and restart. In the lab, one run each, on an overloaded machine:

| event | before | a job is done after |
| --- | --- | --- |
| 2+2+1 replicas: a site is lost, and another replica's machine reboots | an operator | 4.0 s |
| three: a power cut, and one flipped bit | an operator | 5.2 s |
| three: a site is lost, and another replica's process is down for 65 s | an operator | 3.7 s |
| the four with a whole site's power cut | an operator | an operator, as above |

**What a write now costs was not measured.** It is one round trip inside the site after each sync, and for a leader's entries one before they leave.

The whole simulator does not run the witnesses yet. Commit d76e563a, which is only in the history, gives them a range of seeds and a planted bug. It also deletes `RollCallSupport`, which needs a sweep of all seeds.

## A gap that a reader found

A gateway on the replica's own machine must not vouch, and a machine is known by its hostname. Containers on one virtual machine have different ones, so a memory snapshot of that machine restores both. The kernel's boot id would be the better name. This is open.
