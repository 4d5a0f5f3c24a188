# Raft without its clock

**The problem.** The log must run in the simulator, one seed giving one trace, with timeouts that
follow measured round trips. `raft-rs` 0.7 does no I/O, but it counts ticks against limits that are
fixed at the start, and draws its election timeout from the thread's own generator. `openraft` owns
its tasks and timers, so it was not tried.

**Options.** Overwrite the drawn timeout after every step, and stretch the ticks; or never tick the
library, and tell it when to beat, count its quorum and campaign. The second was chosen: the random
number is then never read, and the timeouts are plain durations.

- A leader is given up after 400 ms and three of the widest round trips between voters, or after
  200 ms and one if the fabric has lost it too.
- Voters then try in turn, the one that hears a majority soonest first. So elections seldom split, and
  the winner is well connected. A leader that is far worse placed than another voter hands over.

**Figures.** In virtual time, on `halvard.toml`'s round trips, with a frozen leader that the fabric
never reports: 659 to 759 ms to a new leader that has committed, median 712, over 100 seeds. On the
lab (`halvard.toml`, idle, on a shared machine at a load of about 120), from the event to the first
replica's logging a new leader: 0.74, 0.76 and 0.76 s for a frozen one; 0.39, 0.36 and 0.40 s for a
killed one.

My first figure was 459 to 559 ms, and wrong: the test's spare replica was 10 ms from every site, so
the shortest routes ran through it. It showed only because the far leader would not hand over.

**The codec.** The default protobuf codec builds as it is. Its protobuf 2.28 has an advisory
(RUSTSEC-2024-0437, unbounded recursion when parsing). Messages and entries cross the network and the
disk in Gridspan's own types, so that parser never sees a peer's bytes.
