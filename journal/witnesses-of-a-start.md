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
The name is in the log's header, so every start from one snapshot has the same. While it runs, a replica keeps naming a peer that it hears: a follower its leader, and a leader one of its followers.

A start has two steps. It first asks under the disk's own incarnation, with a nonce, and any later one sends it to a full recovery. Only then does it take a new incarnation, write it, and have the quorum write it.

## Wrong guesses

- One step, with the incarnation written first, mends the two quick restarts. But a restored machine that starts twice, unheard, then outranks the start that the others know. In two steps it does not advance until a witness has answered.
- To fall back on a full recovery when the named peer is silent gives up the mark, although that peer may only be starting too. So there was at first no fallback but for a refounded log, and a replica waited for ever for a tie-breaker that had been dismissed. It now falls back after three seconds if a later log has other voters.
- Witnesses were first counted by name, so that one with an empty disk would not be waited for. But it has forgotten the start that it witnessed, and an independent test lost a job so, with five replicas. They are counted by identity, unless all have answered.

## What it costs

Of three replicas, a follower that is down or cut off while its leader is lost, and restarts before it has another, waits for that leader, or for `--trust-disk`. Release 0.5 went on. This is the very case that lost the job:
the two that are left cannot tell whether the follower was merely down, or ran with the leader meanwhile and was put back. A wait is better than a loss.

No other choice of witnesses ends that wait. If either peer were enough by itself, two starts from one snapshot could each ask another. To name the other follower only moves the wait to its loss.
Clocks might end it: let either peer do, but only for a process that it has seen running from before until after one instant, which the mark fixes. Two starts of one machine cannot both span that instant.
Every restart with a replica away would then wait for it, a later restart would wait for both peers, and a peer's wrong clock could lose a job. This has not been built.

## What is left

A witness whose own disk has gone back at the same time still counts. To leave out every replica that is recovering would make two that restart together wait for each other.

And a snapshot that was taken **while the process ran**. Take two histories, in both of which b is cut off, and later reaches a but not c.
In the first, a was frozen meanwhile. In the second, it ran on, saved a job with c, and was then put back to the moment of the freeze. The memory and disks of a and b are the same in both, and so is every message between them.
In the first they must go on, since two of three run. In the second they must not. Only the hypervisor knows which it is. A restart after such a snapshot changes nothing, since no start lies between.

## A site with half of the votes

With replicas placed 2, 1 and 1, the loss of the first site stops the consortium. Taking one of its votes away would make three voters at three sites, which survive any site's loss.
The log has no such change: it can only remove a replica, or retire it for good. `status`, `upgrade wait` and `doctor` also take a replica without a vote for one that is behind. That was not built, and dismissing one of the two has the same effect.
With replicas at only two sites, no way of giving the votes helps.
