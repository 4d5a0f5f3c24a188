# Witnesses of a start

**The problem.** A mark in the machine's memory lets a replica whose process has restarted vote without hearing from all the others. Without it,
[one restart stops two of three](bugs/one-restart-stops-two-running-replicas-of-three.md). But a snapshot with memory takes the mark back too, and
[a done job was lost](bugs/snapshot-with-memory-loses-a-done-job-unheard.partly.md). The aim was to keep both the restart and the job.

| option | a restored mark | a restart while one of three is gone | |
| --- | --- | --- | --- |
| Bind the mark to the machine's generation id | safe only where the hypervisor and the kernel show one to programs | goes on | not built: where there is none, "not known" would pass for "not restored" |
| Believe the mark only if an operator says that the machine never goes back | safe | waits, by default | not built |
| Ask any one other replica about later starts | loses the job: each start asks another | goes on | about what release 0.5 did |
| **Ask a quorum that the disk itself fixes** | safe | goes on, unless the two events are within about a second | chosen |

Any two quorums of a replica's *peers* must meet. A majority of them does, and so does a half that includes one named peer. Of three replicas that is just the named one.
The name is in the log's header, so every start from one snapshot has the same. A replica names one only while it is in touch with no majority of its peers. Otherwise [time breaks the tie](#time-as-the-tie-breaker).

A start has two steps. It first asks under the disk's own incarnation, with a nonce, and any later one sends it to a full recovery. Only then does it take a new incarnation, write it, and have the quorum write it.

## Wrong guesses

- One step, with the incarnation written first, mends the two quick restarts. But a restored machine that starts twice, unheard, then outranks the start that the others know. In two steps it does not advance until a witness has answered.
- To fall back on a full recovery when the named peer is silent gives up the mark, although that peer may only be starting too. So there was at first no fallback but for a refounded log, and a replica waited for ever for a tie-breaker that had been dismissed. It now falls back after three seconds if a later log has other voters.
- Witnesses were first counted by name, so that one with an empty disk would not be waited for. But it has forgotten the start that it witnessed, and an independent test lost a job so, with five replicas. They are counted by identity, unless all have answered.

## Time as the tie-breaker

At first a replica always named a peer, a follower its leader. If that peer was lost as the replica restarted, two of three stood still. That was written down as a price, but it broke the promise of a running majority, and a lab test that had always demanded it failed in two full runs of two.

No other choice of witnesses ends that wait. If either peer were enough by itself, two starts from one snapshot could each ask another. What tells a plain restart from a second start is only the time that has passed.

| whose clock | outcome |
| --- | --- |
| The restarted machine's own | goes back with the snapshot, or is set right again: it shows nothing |
| The mark's wall time against the witness's | needs no messages, but a witness whose clock is behind loses a job, and clocks may jump |
| The witness remembers when it last heard the replica | a message that waited in a paused witness's socket seems new, and two replicas that restart together remember nothing |
| **The mark holds a reading of each witness's monotonic clock** | chosen: a delay only makes a reading older, and the clock outlasts the witness's process |

A witness vouches for a reading of under 20 s. A start that has only half of its peers waits 22 s by its own clock before it votes. So whenever such a start has voted, every reading in its snapshot is stale, and a later start needs a majority, which meets the first one's half.

A replica that was cut off got no readings, so they went stale although it ran, and an independent test stopped two of three so. It now moves them on by its own clock, less a thousandth.

A trap: the mark is renewed by a process that is still inquiring. If that renewed the readings too, to restart a restored replica once more would make it fresh. Readings are noted only once the inquiry has passed.
Nor can the named peer stay sufficient beside the timed way: a start through the other peer would be unknown to it.

## What it costs

Each replica sends each other one four small messages a second. A restart within three seconds of another replica's loss takes 22 s, where 0.5 took three.
Of three replicas, one that is down for over 20 s, and during that time or just before it loses a peer, waits for that peer or for `--trust-disk`. Release 0.5 went on for up to a minute.

## What is left

A witness whose machine was suspended, so that its clock stood still, can take an old reading for fresh. A witness whose own disk has gone back at the same time still counts. To leave out every replica that is recovering would make two that restart together wait for each other.

And a snapshot that was taken **while the process ran**. Take two histories, in both of which b is cut off, and later reaches a but not c.
In the first, a was frozen meanwhile. In the second, it ran on, saved a job with c, and was then put back to the moment of the freeze. The memory and disks of a and b are the same in both, and so is every message between them.
In the first they must go on, since two of three run. In the second they must not. Only the hypervisor knows which it is. A restart after such a snapshot changes nothing, since no start lies between.

## A damaged log after a power cut

If all three machines restart and one has a damaged log, the other two wait. They could go on once the third has answered under a new identity, since waiting will teach them no more.
But a job that was saved on the damaged log and one other is then lost with no sign if that other disk is old, and after a restart of its machine nothing shows that it is not. A loss is worse than a wait, so `--trust-disk` stays the operator's word. This was reasoned, and not built.

## A site with half of the votes

With replicas placed 2, 1 and 1, the loss of the first site stops the consortium. Taking one of its votes away would make three voters at three sites, which survive any site's loss.
The log has no such change: it can only remove a replica, or retire it for good. `status`, `upgrade wait` and `doctor` also take a replica without a vote for one that is behind. That was not built, and dismissing one of the two has the same effect.
With replicas at only two sites, no way of giving the votes helps.
