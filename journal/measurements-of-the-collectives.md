# The collectives' measurements, up to 0.4

## Speed

```sh
gridspan bench collectives workloads/halvard.toml --stock-mpi 1   # without the option: 5 minutes, not 30
gridspan bench collectives workloads/halvard.toml --thin 250 Bcast:2e9
gridspan bench collectives workloads/halvard.toml --thin 1 Bcast:8e6   # and with --mpich
```

Each needs about 30 GB of memory. All ranks start at one instant, the slowest is timed, and every
result is checked (`examples/collectives/timed.c`). The root is at bergen; 9,000-byte packets.

Everything here was measured at 13e91c0, on an Intel Xeon of 32 cores, unless it names another commit. **Every run meets its target.**
Seconds, for 60 ranks on 30 cores; the 2 GB row is of 14 ranks on 14 cores, beside a second lab.

| call | floor | target | site order | round-robin | stock Open MPI, site order | round-robin |
| --- | ---: | ---: | --- | --- | ---: | ---: |
| Bcast, 200 MB | 5.33 | 6.9 | 5.832, 5.800, 5.798 | 5.810, 5.811, 5.805 | 60.8 | 239 |
| Reduce, 200 MB | 5.33 | 6.9 | 5.715, 5.706, 5.669 | 5.701, 5.673, 5.708 | 52.7 | 264 |
| Allreduce, 200 MB | 5.33 | 7.7 | 6.025, 6.155, 6.118 | 6.079, 6.041, 6.076 | 116 | 498 |
| Scatter, 200 MB in all | 1.16 | 1.9 | 1.307, 1.335, 1.340 | 1.338, 1.333, 1.343 | 8.93 | 9.44 |
| Gather, 200 MB in all | 1.16 | 1.9 | 1.343, 1.351, 1.351 | 1.338, 1.347, 1.325 | 11.5 | 22.4 |
| Allreduce, 8 bytes | 0.075 | 0.090 | 0.078, 0.077, 0.077 | 0.077, 0.077, 0.078 | 0.330 | 0.452 |
| Barrier | 0.075 | 0.090 | 0.077, 0.077, 0.077 | 0.077, 0.077, 0.077 | 0.258 | 0.472 |
| Bcast, 2 GB | 53 | 60 | 54.7, 54.4, 54.5 | 54.4, 54.4, 54.4 | | |

The broadcasts brought at most 1.014 times their size into a site. The stock MPI brought 4.0 copies, and 12.1 round-robin.
It ran once for each cell, in a second run of the table on 16 cores, beside other labs. Gridspan's cells in that run also all met
their targets; the worst were Bcast at 5.87 s and Allreduce at 6.36 s.

### Every call, in every form

```sh
gridspan bench collectives workloads/halvard.toml --every-call                  # about half an hour
gridspan bench collectives workloads/halvard.toml --every-call --stock-mpi 1 Bcast:8e6 Scan:8e6 Comm_split:0
```

The table has each call at 8 bytes, 64 KiB and 8 MB, with ranks in site order. The bound is the longest delay, or the time to cross the tightest cut
between sites. "Hidden" is the share of the non-blocking call's time that goes when the ranks compute for that long before they wait.
With more ranks than half the cores, they sleep in place of computing.

**On an idle machine** at fb28481, with 60 ranks under Open MPI, medians of three. The ranks slept in place of computing.

| call | blocking, s | non-blocking | persistent | hidden | bytes into a site, over the blocking call's |
| --- | ---: | ---: | ---: | ---: | ---: |
| Bcast, 8 MB | 0.716 | 0.713 | 0.710 | 0.998 | 1.001 |
| Allreduce, 8 MB | 0.581 | 0.557 | 0.569 | 0.997 | 1.019 |
| Scan, 8 MB | 0.558 | 0.504 | 0.497 | 0.984 | 1.001 |

A 200 MB broadcast took 5.89 and 5.93 s. The whole table has never been run to its end.

The next are medians of three, for 60 ranks under Open MPI, **at a load of 50 to 65 on 32 cores**, just before the change landed. The blocking Allreduce takes 0.65 s on an idle machine.

| call | blocking, s | non-blocking | persistent | hidden | bytes into a site, over the blocking call's |
| --- | ---: | ---: | ---: | ---: | ---: |
| target | | 1.15 times | 1.15 times | 0.80 | 1.05 |
| Bcast, 8 MB | 0.783 | 0.811 | 0.775 | 0.99 | 1.002 |
| Allreduce, 8 MB | 0.847 | 0.815 | 0.825 | 0.99 | 1.000 |
| Scan, 8 MB | 1.087 | 0.948 | 1.108 | 0.99 | **1.073** |
| Scan, 8 bytes | 0.085 | 0.092 | **0.102** | 0.93 | |
| Barrier | 0.082 | **0.097** | **0.096** | 0.97 | |

| call | s, by Open MPI's own code, through the tunnel |
| --- | ---: |
| `MPI_Comm_split` | 0.85 |
| `MPI_Cart_create` | 0.677 |
| a window made, fenced twice and freed | 1.965 |

Until 0.4, hooks into Open MPI's private structures made these 0.17, 0.18 and 0.62 s. They were deleted, as they could break with any release. The table was not measured again.

Under MPICH, on 14 ranks a split or a duplicate took 0.68 s, and the window 2.2 s.

The 60 ranks slept in place of computing. With 14 that really computed, at a load of 130, **only 0.48 of a broadcast was hidden**, in one run.
At a load of 200 the stock Open MPI's Ibcast and Iallreduce of 8 MB took 14.2 and 6.3 s, and Gridspan's 2.1 and 2.0.

A background call wakes more threads than a blocking one, so it suffers more on a crowded machine. In single runs at loads of 120 to 180, a call of
64 KiB took up to 2.1 times the blocking one, and one of 8 MB up to 1.6 times. A reduction's bytes then differed by up to two times from call to call.
The likely cause is that each call chooses its owners from the latest measurements of the links.

### Three thousand ranks

8 MB, on an idle machine. The bounds are 1.05 times the size into any site, and a start within 30 s.
The counts take in all traffic, the consortium's own chatter too. "Ready" includes a first collective call.

| | commit | ready after, s | the call, s | into a site, during the call | with the pause before it |
| --- | --- | --- | --- | --- | --- |
| Open MPI, 6 runs | 13e91c0 | 7.5, 8.4 | 3.8 to 4.7 | **1.036 to 1.044** | 1.042 to 1.050 |
| MPICH, 6 runs | 13e91c0 | 8.3, 9.3 | 3.8 to 4.0 | **1.034 to 1.039** | 1.039 to 1.043 |
| Open MPI, 12 runs | e4a3691 | 11.0 to 11.9, once 20.9 | 4.1 to 5.5 | 1.038 to 1.050 | 1.046 to 1.058, once 1.079 |
| Open MPI, 18 runs | 174df68 | | 5.8 to 8.1 | | 1.44 to 10.2 |

Both bounds are met, the first with little to spare: over half of the excess is chatter, so a
slower machine would miss it. Half of each row's runs were round-robin, and e4a3691's is the worst set since the fix. [What was wrong](three-thousand-busy-ranks.md).

### On a crowded machine

**The targets need cores.** With 60 ranks on only 10, beside a second lab (e4a3691), Bcast took 8.6 to 16 s, Reduce 11 to 20 s and Allreduce 23 to
40 s, and 2 GB took 64 to 73 s. On 32 cores at loads of 280 to 700 (before 174df68), Bcast missed its target about half the time, with up to 7.9 s.

The 1.05 holds there: with two labs on two cores, 48 broadcasts of 100 MB brought at most 1.03 times that into a site (cbc7e96).
[It did not before](probes-and-shared-uplinks.md).

### Within one site

```sh
scripts/against-stock-mpi     # about 10 minutes; or, say, --mpi mpich5 --layout 1x8 Allreduce
```

It times messages and each blocking collective at five sizes, under four MPIs, on one node and on three. Gridspan and the MPI's own
launcher take turns on the same hosts and cores. The target is 1.1 times the stock launcher's time.

These figures are of four ranks on one node, with four runs of each, just after d67e777. The machine had a load of about 130 on 32 cores, and the
benchmark had priority. They are rough: the stock launcher's own runs differed by more than 1.1 in up to 30 of an MPI's 66 cells.

| Gridspan's time over the stock launcher's | Open MPI 4 | Open MPI 5 | MPICH 4 | MPICH 5 |
| --- | --- | --- | --- | --- |
| the median cell | 0.97 | 1.03 | 0.93 | 0.78 |
| cells over 1.1 | 7 | 17 | 18 | 4 |
| Allreduce of doubles: 8 B, 2 KiB | **1.33**, 1.06 | **1.19**, **1.13** | 0.92, 0.59 | 1.02, **1.91** |
| 64 KiB to 8 MiB | 0.88 to 0.93 | 0.80 to 0.95 | 0.63 to 1.00 | 0.50 to 0.92 |
| Reduce: 8 B, 2 KiB | **1.65**, **1.13** | **1.42**, **1.17** | **1.23**, 0.94 | **1.35**, 0.94 |
| 64 KiB to 8 MiB | 0.37 to 0.99 | 0.51 to 1.06 | 0.23 to 0.93 | 0.49 to 0.75 |
| Reduce_scatter: 8 B, 2 KiB | 0.70, **1.46** | 0.73, **1.47** | **1.37**, **1.92** | 0.31, 0.98 |
| 64 KiB to 8 MiB | 0.06 to 0.75 | 0.10 to 0.73 | 0.76 to 1.03 | 0.69 to 0.87 |

On three nodes of two ranks, over TCP, the median cell was 1.01 under both Open MPI 4 and MPICH 5, and the worst 1.63 (two runs). Without priority on
that machine the medians were 1.5 to 2.4, since a waiting rank gives its core to whatever else wants it, and the stock MPI's does not.

**Short floating-point reductions miss the target.** They are Gridspan's own, [in the combine order](reductions-within-a-site.md).
[Why a rank spins first](spin-before-sleeping.md).

### LAMMPS

Debian's `in.melt` cut to 25 steps, on 14 ranks over the six sites, alternately, beside another lab. Its steps are point-to-point and
bound by delay; the gain is in its set-up, which broadcasts every line of input. The thermodynamic output agreed in every printed digit.

| | whole run | its own loop time |
| --- | --- | --- |
| Gridspan | 30.9, 30.9, 31.1 s | 21.2, 21.2, 21.3 s |
| stock Open MPI | 43.6, 43.6, 43.6 s | 21.9, 21.9, 21.9 s |

## Tests

`make test` runs `testing/system/tests/collectives`: random calls in all three forms on random communicators against the
vendor's results and the documented order, under both MPIs and with threads; bits as links change; the
1.05; disagreements; every call that completes requests; and every binding. Buffers over 2 GiB are there too, but run only with `--ignored`.

Other projects' tests, run by hand at 13e91c0, round-robin on up to three sites (1 Gb/s, 1 to 2 ms), with their own rank counts and time limits:

| suite | result |
| --- | --- |
| MPICH 4.0.2, `coll`: `testlist` and `testlist.dtp`, with `gather_big` (20 GB) | 201 of 201 pass |
| MPICH 4.0.2, `comm` | 43 of 45 pass |
| mpi4py 3.1.4 under Open MPI: `cco_*`, `comm*`, `msgzero`, `op`, `util_pkl5` | 562 pass at each rank, and 2 skip themselves |

Both failures are time limits, in tests of calls that Gridspan does not replace. They make 200,000 and 100,000 communicators, each of
which costs the vendor's code some round trips between sites. With longer limits they pass, on a busy machine:

| test | limit | under Gridspan | under the stock launcher, on the same links (at 586e114) |
| --- | ---: | ---: | ---: |
| `ctxalloc` | 300 s | 978 s | 522 s |
| `ctxsplit` | 300 s | 1,051 s | 625 s |

**Gridspan took nearly twice as long.** The tunnel's extra hops are the likely cause on links this short, but the loads differed, and it was not proved.

MPICH's counts are of a second run, on 14 cores. In the first, on six crowded ones, **four of `coll` also ran out of time**: two of `nonblocking3`, and
two broadcasts of a derived type, which took 95 s and 172 s of their 360 and 420 in the second. No test gave a wrong value in either.
With the non-blocking calls replaced, `coll`, `comm` and `topo` were run again, at loads of 80 to 180, without `gather_big`, `ctxalloc` and `ctxsplit`:
257 of 261 passed. `ic2` needs more ranks than that lab had, and **the three runs of `nonblocking3` on several ranks ran out of time**. Once threads were kept
from call to call, the one on four ranks passed, in 147 s of its 180; the other two were not run again in full. pylops-mpi 0.8's least-squares solver, on nine ranks at three sites whose rows and columns
are split communicators, ended with the same error as SciPy's on one core, to eleven digits. On the six sites, two iterations took 18.3 s against the stock Open MPI's 34.1,
and its set-up 2.3 s against 4.7 (one run each, side by side, at a load of about 100). mpi4py's tests passed again.
The lists for GPUs and for MPICH's own algorithms were not run. The buffers over 2 GiB pass under both MPIs on the lab.
