# A fluid for the fabric

**The problem.** One simulator had to be cheap enough for 100,000 fault seeds, and true enough to
tune the scheduler with, where the whole margin is 10%.

**Options.** Only the third was built.

1. *The real fabric, segment by segment.* The truest, but it is written on tokio and sockets, and a
   night is millions of segments.
2. *A fixed delay for each transfer.* Enough for the promises, and useless for a scheduler whose point
   is that links are shared and relays help.
3. *A fluid* (chosen). Every 5 ms, the flows of each priority grow alike along their cheapest paths
   with room, and take a relay only if it beats waiting, with the fabric's own penalties for a hop.
   It is greedy on purpose: a maximum flow would flatter the plan, which is one too. Rates are kept
   for up to 100 ms while the same flows keep sending.

**What it costs.** On a shared machine, a fault seed takes about 50 ms of one core, a night at
`--shrink 20 --thin 10` about 1.3 s, and the full-size night 66 s. I expected the links to dominate.
In a profile of 3,000 nodes, moving bytes is 3% and the gateways' own state machine is 60%, of which
the largest part is its review of all grants ten times a second. So the full-size night is not the
few seconds that were hoped for, and a faster simulator would not make it so.

**Planting bugs.** Cargo unifies features over whatever is built together, so a dev-dependency on
`planted` would have put the bugs into the `gridspan` binary that `cargo test --workspace` leaves in
`target/release`. The planted test has `required-features` instead, and `make test` builds it apart.
