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

## Agreeing on the measurements

| way | why not |
| --- | --- |
| one site sends the plan in each call, as it did the owners | one more delay in every call, which doubles a short one |
| a broadcast in `MPI_Init` | it delays every start, and is never renewed |
| the root sends each stripe's route along with it | only a broadcast has one such site |
| the first site adds its measurements to its opening of a call, and a later call uses them | chosen |

No site may send more than 32 MiB of calls ahead of another, so the opening that it needs is one that it waits for anyway. The price is age: a
long call is planned from what held when the one before it began. All sites compute the plan, so it uses only arithmetic that is the same on every machine, and no `powf`.

## What was tried

- **Routes.** With 64 routes in turn, 200 MB on halvard kept luanda's busiest link for 5.97 s in virtual time, where 5.33 is the least. There are now 256.
- **Weights.** I began with 0.1, 0.5 and 3. On the ring a sum of 200 MB in the fixed order was predicted at 17.6 s with 0.5, 15.7 with 3 and 14.4 with 15, though
  the busiest link needs only 11. I had expected long calls to want the least weight, but links serve in the order of coming, so long routes stall the pipeline. They are now 0.4, 3 and 20.
- **The direct link, or any route?** I expected the fabric's detours to spoil a plan. On the ring an Allreduce of 100 MB took 9.4 and 10.4 s on direct links and 10.3
  and 10.2 on any, on a busy machine. An earlier pair, 7.0 against 11.4, came from a machine whose cores were stolen, twice as much in the second. So reductions take any route, which also gets round a link that slows.
  A broadcast of 16 MB on halvard took the same time either way, but brought 1.20 copies into a site against 1.017. So it keeps to its links unless one has slowed.
- **Deleting the pull.** Trees predict as well at every size. Pulling stays for long broadcasts, since it needs no copy of the payload and follows the links in mid-call.
- **At once** loses earlier than I thought: on 24 slow sites, trees are predicted to win at 1,000 bytes.
- **The cost of a plan**, lightly optimised and with 64 routes: under 15 ms on six or eight sites, and up to 125 ms on 24. It was not timed again with 256.

## Before and after

Seconds, with the same daemons and the old or the new library, one after the other on a quiet machine. They are medians of three runs, or † one.

| | bound | before | after |
| --- | ---: | ---: | ---: |
| halvard: Bcast, 1 MB | 0.109 | 0.549 | 0.127 |
| Bcast, 16 MB | 0.510 | 0.870 | 0.564 |
| Allreduce, 1 MB | 0.130 | 0.276 | 0.200 |
| Allreduce, 16 MB | 0.530 | 0.811 | 0.715 |
| Allgather, 16 MB | 0.426 | 1.04 | 0.496 |
| ring: Bcast, 1 MB | 0.108 | 0.540 | 0.143 |
| Allreduce, 1 MB | 0.191 | 0.641 | 0.554, and once 0.870 |
| Allreduce, 16 MB | 0.987 | 3.60† | 1.80 |
| Reduce_scatter, 16 MB | 0.346 | 1.44† | 1.25 |
| 24 sites: Bcast, 1 MB | 0.394 | 1.24† | 0.450† |
| Allreduce, 1 MB | 0.505 | 0.904† | 0.814† |

The changes within a site are in these figures too, but these labs have one to three ranks a site. Relaying through sites without ranks is only predicted:
50 MB from bergen to halifax in under 0.7 s, where their link needs 4.

## The sweep

[The measurements](measurements-of-0.5-to-0.7.md#collectives) have halvard and the commands. Of all 140 cells the median is 1.18 times its bound, and one is over 3.

The ring, as medians of three runs, but one run at 200 MB:

| s (bound) | 8 B | 64 KB | 1 MB | 16 MB | 200 MB |
| --- | ---: | ---: | ---: | ---: | ---: |
| Bcast | 0.085 (0.080) | 0.093 (0.081) | 0.143 (0.108) | 0.653 (0.275) | 4.66 (2.28) |
| Reduce | 0.083 (0.080) | 0.104 (0.090) | 0.342 (0.183) | 1.65 (0.984) | 14.41 (10.80) |
| Allreduce | 0.121 (0.117) | 0.191 (0.127) | 0.554 (0.191) | 1.80 (0.987) | 13.59 (10.80) |
| Scatter | 0.085 (0.080) | 0.086 (0.080) | 0.135 (0.082) | 0.291 (0.131) | 1.05 (0.725) |
| Gather | 0.083 (0.080) | 0.085 (0.081) | 0.110 (0.100) | 0.757 (0.643) | 8.42 (8.00) |
| Allgather | 0.121 (0.117) | 0.141 (0.118) | 0.256 (0.133) | 0.867 (0.517) | 10.27 (6.37) |
| Alltoall | 0.121 (0.117) | 0.243 (0.118) | 0.296 (0.133) | 1.80 (1.43) | 21.29 (17.78) |
| Alltoallv | 0.120 (0.117) | 0.206 (0.117) | 0.196 (0.123) | 1.01 (0.714) | 10.73 (8.89) |
| Reduce_scatter | 0.121 (0.117) | 0.139 (0.118) | 0.322 (0.133) | 1.25 (0.346) | 9.84 (4.03) |
| Send | 0.011 (0.011) | 0.013 (0.011) | 0.044 (0.019) | 0.174 (0.145) | 1.75 (1.62) |

24 sites, with links 50 times slower, one run each. 200 MB would take over a minute a call, and was not run. The last rank, to which Send goes, is at a near site.

| s (bound) | 8 B | 64 KB | 1 MB | 16 MB |
| --- | ---: | ---: | ---: | ---: |
| Bcast | 0.153 (0.144) | 0.188 (0.156) | 0.450 (0.394) | 6.33 (5.19) |
| Reduce | 0.151 (0.144) | 0.193 (0.156) | 0.636 (0.394) | 6.70 (5.19) |
| Allreduce | 0.212 (0.199) | 0.320 (0.230) | 0.814 (0.505) | 8.13 (5.30) |
| Scatter | 0.154 (0.144) | 0.158 (0.144) | 0.206 (0.152) | 0.416 (0.287) |
| Gather | 0.148 (0.144) | 0.152 (0.144) | 0.188 (0.152) | 0.372 (0.287) |
| Allgather | 0.211 (0.199) | 0.234 (0.201) | 0.411 (0.338) | 7.09 (4.94) |
| Alltoall | 0.211 (0.199) | 0.257 (0.201) | 0.609 (0.338) | 6.54 (4.94) |
| Alltoallv | 0.211 (0.199) | 0.242 (0.201) | 0.437 (0.240) | 3.95 (3.37) |
| Reduce_scatter | 0.219 (0.199) | 0.266 (0.201) | 0.716 (0.338) | 6.30 (4.94) |
| Send | 0.016 (0.015) | 0.030 (0.027) | 0.190 (0.143) | 1.70 (1.64) |

## What is left

- **Reduce_scatter on the ring** takes 3.6 times its bound at 16 MB. The plan predicts 0.78 s, and its busiest link needs 0.48 where the bound is 0.35. In any order the plan would predict 0.61.
  An order of the sites from the consortium's file was not built, and would change the bits of today's programs.
- **Lost packets.** On the ring, calls of 1 MB take up to twice their prediction, and on the league's lossless links 1.1 to 1.4 times. A lost packet costs a round trip at each hop, and the measurements say nothing of loss.
- **Send** above 257 KiB still waits a round trip for its receiver. A higher limit would let a sender fill its receiver's memory.
- On the 24 sites a broadcast of 16 MB brought 1.27 times its size into one site, counting all other traffic. The cause is not known.
