# A scheduler that falls behind, and stays there

**The problem.** On two cores of a busy machine, `new_leaders_keep_what_the_nodes_have_computed` failed. No promise
was broken, but the leading replica made a result 5 s after the others, lost its lead, and a `status` call was refused.
The other replicas had the same share of the cores, and kept up.

**How it was found.** Of seven such trials, three or four on a pair of cores, six failed, one with the same refusal. A trace of the leader's loop
then showed a cliff, not a slope. Each row is two seconds of one leader, with four jobs:

| inputs taken | of which over 150 ms | part of the time in the loop | inputs waiting |
| ---: | ---: | ---: | ---: |
| 275 | 2 | 57% | 0 |
| 119 | 3 | 84% | 82 |
| 69 | 5 | 91% | 210 |
| 16 | 8 | 100% | 380 |

Four of the leaders filled their queue of 1,024. The scheduler revises every job's plan in a round, and the next round
fell due 150 ms after the last *began*. Every input read the clock afresh. So once a round took 150 ms, each single
input set off another, and Raft's messages waited behind them. More jobs or more sites would do the same as a busy machine.
The simulator cannot see this, since its processes take no time.

| option | why, or why not |
| --- | --- |
| run fewer tests at once, or retry the call | It would hide the cliff, and weaken a fault test. |
| rounds only on ticks | Not built. A late tick is always ready, so it would still alternate with single inputs. |
| count the 150 ms from a round's end | Not built. Inputs get a fixed part of the time, which they may outgrow. |
| a queue of its own for Raft | Not built. The leader would keep its lead, and answer nobody. |
| take all that waits at one reading of the clock | Chosen. The queue is empty after every turn, and rounds get what is left. The state machines are unchanged, and events at one instant are nothing new to the simulator. |

**Measured**, trials that passed, on a machine that had other work. `make test` runs two at once on two cores.

```sh
for trial in 1 2 3; do taskset -c 0,1 target/release/gridspan-faults scenarios new_leaders_keep & done
```

| trials on two cores | before, e4a3691 | after |
| --- | --- | --- |
| 3 | 0 of 3 | 2 of 3 |
| 5 | 1 of 5 | 1 of 5 |

These are few, and the fix adds no capacity. One trial alone wants about 1.8 cores, and its users submit anew every 4 s
whether or not their jobs end. With five, every process starves: calls time out at the gateways, and jobs are not accepted in 120 s.

## The lab starved the rest

With that fixed, the next run on two cores failed too, in another test: four refusals came after 10.3 to 10.4 s, where 10 s are
promised and the client's patience is 8. Its trials took three to seven minutes, and kernels had 3% of the cycles.

The cause was [the fix for 3,000 ranks](three-thousand-busy-ranks.md), which gave each gateway and replica a session of its
own. Linux shares the cores among sessions first. So in a lab of ten nodes, all nodes together had a sixteenth of the weight, and all
users together as much. Jobs piled up, which gave the servers yet more to do, and a client needed 2 s just to start and end.

Two trials on each pair of cores, with all variants side by side. The first round ran `all_refuse` beside `new_leaders`, and the second beside itself:

| | first round: passed | a trial took | second round: slowest refusal of each trial |
| --- | --- | --- | --- |
| sessions for gateways and replicas, as it was | 5 of 6 | 78 to 121 s | 8.09, 8.13, 8.15, 8.20, 8.40, **9.87** s |
| the same, and clients that retry ever more slowly | | | 8.04, 8.07, 8.24, 8.32, 8.32, **9.80** s |
| a session for every daemon | 5 of 6 | 62 to 87 s | |
| no sessions | 6 of 6 | 60 to 84 s | 8.13, 8.13, 8.13, 8.21, 8.28, 8.33 s |
| no sessions, and the slower retries | | | 8.09, 8.25, 8.26, 8.35 s |

Both failures were late refusals. I had guessed that the clients' own retries starved them, but slowing those left the tail where it was.
A patience of 7 s would buy a second here, and lose it where the first test failed. So the lab now favours its servers only in a
crowd (a96884f). The losing rows were switches of a few lines, and were not committed.

The runs are few, and both failures fell in the same second, so the cause is likely and not proved. A client on a starved
machine can still refuse late, since it counts from its first call. [The change was read again](checks-of-0.3-and-0.4.md#fault-tests-that-were-replaced).

## What else the profiles showed

- **A wrong guess:** that some one function was the load. The profiles were flat, and only the trace showed the cliff.
- **The TLS library prefers P-384** for exchanging keys, in portable code. Every call inside a site is a new
  connection, and that was 6% of all cycles of a trial. It is now X25519, which is as strong as our P-256 certificates.
- **The first reproduction was too good.** Nodes spent more than a core in the kernel, because `/tmp` had 13,600 entries,
  and [the fence](a-warden-for-each-kernel.md) needs a rule for each entry beside the path to the home. The trace above was made in
  that state; the table was not, and nor was the first failure. In that state two trials also computed four chunks twice, where the test allows two.
  The fence's cost is left as it is, and [documented](../docs/design/security.md).
- **Those entries were our own.** libpmix starts all its stores, whichever one its caller asks for, so each node that was
  killed in an Open MPI job left two folders. Only its environment can prevent that, and the node now sets it.
