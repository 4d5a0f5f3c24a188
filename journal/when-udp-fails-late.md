# When UDP fails after the handshake, and links at rest

## A firewall that drops or throttles a flow

Gateways moved to QUIC as soon as its handshake passed, and ended the session when it fell silent. Behind such a firewall they did so every 2.5 s, for ever.

| option | why, or why not |
| --- | --- |
| control always over TCP, as in cd56c4ee | Simplest. But TCP starts slowly after every pause, which MPI's bursts of small messages would pay for, and resends only after 200 ms. Not built again. |
| remember across sessions that QUIC died | It costs a 2 s outage at every retry, and cannot see a throttle. Not built. |
| probe every link over both transports | It doubles the first measurement, and misses a rule that is added later. Not built. |
| **each sender chooses, and the session lives on** (`router/carrier.rs`) | Kept. |

Control frames leave QUIC as soon as it goes unanswered. If the neighbour is then heard over TCP, it is UDP that has failed, and not the link or the process, and bulk
follows after 1.5 s. A throttle shows as loss without a queue. So does a small buffer, which is why TCP gets a trial and stays only if it is twice as fast.
A firewall that queues UDP in place of dropping it looks like a slow link, and is not found.

**A wrong guess:** that quinn's count of bytes in flight tells whether an answer is due. It is reported before lost packets are taken off it, so on an idle link with 2% loss it stayed
above zero, and sessions fled to TCP fourteen times in a minute. The test of quiet links caught that. A flag that our own writes set, and any acknowledgement clears, took its place.

## What an idle consortium sends

Six sites of two gateways, on the lab, by the emulator's count.

| | kB/s |
| --- | ---: |
| as reported | 800 |
| reports follow bulk and not their own bytes; heartbeats every 300 ms, answered at once so that one carries the other's acknowledgement; streams' acknowledgements repeated every 20 s | 131 |
| and, after 20 s without a job, directives every second, reports every 300 ms, and QUIC's keep-alives every 5 s | 90 |

The silences after which a neighbour, a gateway or a replica is suspected are unchanged. What is left is mostly the heartbeats of 120 directed sessions, and Raft's.
