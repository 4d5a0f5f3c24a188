# A queue that the receiver sees

**The problem.** When busy links fell to 1 Mb/s, replicas gave up a leader that was alive. One fall did so about half the time,
and now and then a fall to 4 Mb/s did. A test with five falls failed 6 times of 6, with 7 to 16 alarms each.

**The cause.** A sender learns of a fall a round trip late, and by then it has filled the buffer. The lab's holds 36 kB and one more packet,
which is 360 ms at 1 Mb/s. Heartbeats are 100 ms apart, and Raft waited about 450 ms. So nothing need be lost: one heartbeat that waits behind that
burst is enough. That is arithmetic; no packet was traced. It fits the one log that was read, in which each leader was heard again 50 to 850 ms
after it was given up, and never changed.

| option | why, or why not |
| --- | --- |
| Restart an idle link from a small window | It does nothing for a link that falls while busy, and slows every small job. Not built. |
| Longer timeouts | Every failover is slower. Not built. |
| Add the queue that round trips show | Built, but it cannot be enough: the first long round trip ends when the late heartbeat arrives, or later. |
| Add the age of what is unacknowledged | It grows for a dead peer too, so failover is slower. Not built. |
| **Add how long bulk has kept coming without a control frame** | Kept (`measure/control_delay.rs`). |

The last is known at the receiver while the queue is still growing, and a dead peer or a cut link never shows it. A gateway that sends bulk now sends a control
frame every 50 ms, so that their absence means something. The delay goes out in the link reports, at once if it has grown by half.
Raft adds three times the longest on the routes between voters. Below 60 ms it counts as nothing, so a link that is merely full changes no timeout.

Two smaller changes came with it. Control was paced at the rate of the bulk, which can fall to 0.5 Mb/s; it may now always double its own rate, unless it is
losing a tenth. And reports are dropped when control is 32 kB behind. **What each gains by itself was not measured.**

| on a shared machine, at a load of 50 to 200 | failed before | failed after |
| --- | --- | --- |
| five falls to 1 Mb/s, with no alarm allowed | 6 of 6 | 0 of 23 |
| links choked in mid-reduce | [9 of 40](bugs/checks-that-were-lost-or-loosened.md) | 0 of 20 |
| a fall to 4 Mb/s | rarely | 0 of 20 |
| the three deaths in mid-collective | | 0 of 12 |

**The price.** A leader that freezes just after a fall is noticed up to 3 s later. The allowance halves every 2 s. One that is killed is noticed as before.

**Not fixed.** The links that are choked in mid-reduce failed again in a later run, beside 15 other labs. Two replicas lost the leader in turn, for 1.9 and 0.9 s, and no site's `status` was answered within 8 s. The cause was not traced, so that test is set aside again.
A gateway that stands still for a second looks dead, and Raft's messages take one route. Sending heartbeats by two gateways would cover that. [Both were taken up later](control-always-passes.md).
