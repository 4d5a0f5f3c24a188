# Control always passes

**The problem.** One `ring` night never ended, with "the scheduler stopped answering", and another ended minutes after its job. A fetch over full links
once failed with the same words and no election. Links choked to 1 Mb/s left no scheduler about once in twenty runs.

**That night has still not been reproduced.** Reading the path of an answer found three ways to get its symptoms, and two more ways to lose a living leader.
All five are closed. Which of them stopped that night is not known.

## Three ways never to hear the scheduler

1. **An answer had 5 s in all.** The gateway then threw away what had come, and the client asked again. So a status that needed 6 s never arrived:
   `wait` went on for ever, and `fetch` gave up. Now silence from a replica that is in reach counts only after 60 s without a byte, since a replica with no majority
   says so itself. One that is out of reach gets 5 s as before, so refusals are no later. A download that has been granted waits 45 s for a scheduler, and not 8.
   The test gives a job 930 kB of arguments and a link of 0.8 Mb/s.
2. **Progress piled up.** A waiter was sent the whole status four times a second, into a stream that buffers 8 MiB. On a link slower than that, the job's end waited behind
   minutes of old news. The gateway now asks for each further report, and the last is sent at once.
3. **Control waited in one line of 16 MiB,** which is four minutes at the least pace. Heartbeats, adverts and Raft now go first. All else shares the connection by bytes,
   in one flow for each source, target and kind, and a message that has waited a second gives way to a later one (`router/control_queue.rs`).
   In virtual time, on 0.5 Mb/s that is offered six times as much, the latest heartbeat is at most 228 ms old, the latest request 769 ms, and each gateway's latest directive 1.7 s.
   In one line, all would be 50 s old after a minute; that is arithmetic.

Dropping old frames from the head of the one line would have been simpler. But directives leave in bursts, so the same gateways would always have been dropped. It was not built.

## Two ways to lose a living leader

**A gateway stands still.** Its neighbours give it up after 0.7 s, and Raft gives up its leader after 0.46.

| option | why, or why not |
| --- | --- |
| Suspect gateways sooner | Every busy machine would flap its routes, and resend its bulk. Not built. |
| Lengthen Raft's timeout | Every failover is slower. Not built. |
| **Send Raft's messages by two routes that share no gateway** | Kept (`router/vital.rs`). It doubles Raft's small messages, and does nothing for a site with one gateway. |

**The scheduler takes a long step,** on the thread that also runs Raft.

| option | why, or why not |
| --- | --- |
| Move Raft to another thread | The scheduler borrows the catalog from it and proposes within a step. It would need a second catalog, and the simulator a second actor. Not built. |
| **Repeat the last heartbeat, or the last answer, from another thread** | Kept (`replica/heartbeats.rs`). Doubled messages are in the fault model already, so there is nothing new to prove about safety. |

Commits still wait for the step. A loop that hangs in a living process now keeps its lead for 5 s, where it lost it in half a second. No timeout has changed for a process that is killed or frozen.

On three sites, on a machine with a load of 130 to 220:

| stops after which some replica lost its leader | before | after |
| --- | --- | --- |
| each gateway stopped for 1 s | 3 of 6 | 0 of 6 |
| each replica's main thread stopped for 2 s with `ptrace`, within a step | not run | 0 of 9 |
| the same, between two steps | 2 of 3 | 2 of 3 |

The last row was meant to show the gain, and showed a limit: only a loop that is at work is stood in for.

The choked links then passed 21 runs of 21. That is weak evidence against a failure of one in twenty, and **what each change gains there by itself was not measured.**
A trace of the old code showed up to four pairs of gateways trying or keeping [a competing window](sharing-a-link.md) with no competitor, behind 250 ms of queue. That has not been changed.

## Adverts

Every gateway passed every advert to all its neighbours, and rebuilt its routes for each. Short of cores, that made heartbeats late, which made more adverts.
An advert is no longer passed to those whom its author has told, and a large graph is rebuilt once a tick. Among 24 gateways that are all linked and have a replica each,
one advert takes 68 frames, where flooding takes over 500.

## On a quiet machine

32 cores, alternately. "After" has all of the above, and [the mended controller](the-queue-on-the-way-back.md). Every night was fetched and right, and no replica lost its leader.

| | before | after |
| --- | --- | --- |
| `ring --shrink 20 --thin 10`, in floors | 1.114, 1.097, 1.100 | 1.102, 1.091, 1.095 |
| the league's 24 sites are ready (`--thin 1000 --scale 50 --gateways 2`) | 18.6, 17.9, 13.6 s | 16.0, 13.4, 16.0 s |

The ranges overlap, so neither is a gain. **A wrong guess** was that the league would show the adverts' cost: it has only 38 links, and no gateway went silent.
Sixteen sites that are all linked, on four cores, never became ready before, and were not tried again.
