# Collectives are planned from agreed measurements

**The problem.** Two fixed sizes chose the algorithms. Up to 512 KiB every site sent everything to every other, and above it a
broadcast was pulled and a reduction went to owners. On 24 sites an Allreduce of 500 KB took 8.5 s and one of 600 KB 1.36. Four more bytes
took a broadcast on halvard from 0.12 to 0.47 s. On the ring an Allreduce of 100 MB took 20.5 s against a bound of 5.5, and a linear
program showed that owners cannot beat 17.8 there.

## One plan for all

A call is cut into stripes of about the root of 512 times its size, and each stripe gets a route: a list of steps that bring, receive,
merge, cut or keep a value. One small state machine runs any route, so a broadcast, an all-gather, the reductions and the scans share it.

- **Packing.** Each link has a toll that rises with the eighth power of its load over the busiest link's. A route takes the way of least
  toll plus a weight times its own delay. Routes are found twice over, so that the early ones see the late ones.
- **Choosing.** No one weight suits all sizes, so three are tried. Each packing is run in virtual time, and so is sending at once. Pulling
  gets a formula. The least time wins, and a fixed plan is charged 15% of its busiest link's time for what the measurement may have wrong.
- **Floats.** The documented order stays. Each node of the combine tree over the sites is placed by dynamic programming: its halves meet
  at any site, and their sum travels on. A merge is a `Stage` over the ranks' leaves, which combines only siblings. So even a wrong plan
  could not change a bit, and a restart at other sites only makes the values wider.
