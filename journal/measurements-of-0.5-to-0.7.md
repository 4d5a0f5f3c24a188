# Measurements of 0.5, 0.6 and the first builds of 0.7

These tables were the results page until 0.7 was finished. [That page](../docs/results/performance.md) now has only the last figures, and [an earlier one](measurements-of-0.3-and-0.4.md) has 0.3 and 0.4.

## Nights on real processes

The processes, sockets, TLS and files are real. The links are emulated, and the kernel reads its chunk, writes its window and sleeps out its cost.
Every run has new data, and every cell of its result is checked. Each figure is one run, and none is left out.

The full-size runs had 70 to 144 virtual machines, [deployed as in the guide](../docs/guide/deploying-a-night.md).
The others ran in [the lab](../docs/guide/lab.md) on 32 cores, by `gridspan bench workloads/NAME.toml --shrink 20 --thin 10` unless they say otherwise.
`scripts/compare` builds several commits, and runs them in turn.

| workload | over the floor | release |
| --- | --- | --- |
| `night`, full size: 400 GB on 3,000 nodes | 1.09, or 1,453 s; on other machines, and without store hosts, 0.5 took 1.043 | 0.6 |
| `quick`, full size | 1.40; on other machines 0.6 took 1.22 | 0.7 |
| `offsets`, full size | 1.23; on other machines 0.6 took 1.19 | 0.7 |
| the same with oslo lost at 150 s | 1.65 of the same floor; 18% of oslo's finished chunks were computed again | 0.7 |
| `inversion`, full size: four steps, the first on a survey that was not wholly cached | 2.38, 1.66, 1.65, 1.58 | 0.7 |
| `league --scale 50 --shrink 4`: 12,000 nodes | given up at 1.63, with 96% saved; 99.5% was computed at 1.13 | 0.7 |
| `link-drop`, full size, with a leader killed and a machine lost | 1.129 | 0.3 |
| `night` | 1.072, 1.064, 1.064 | 0.5 |
| `night --shrink 10 --thin 1`: 3,000 nodes | 1.046, 1.046, 1.046 | before 0.3 |
| `uplinks` | 1.053, 1.054, 1.053 | 0.3 |
| `leader-death` | 1.065, 1.062, 1.072 | 0.3 |
| `link-drop` | 1.102, 1.079, 1.080 | 0.3 |
| `wide-aperture` | 1.113, 1.120, 1.122 | 0.3 |
| `bad-night` | 1.212, 1.180, 1.188; in turn with it, 0.4 took 1.256, 1.172, 1.174 | 0.5 |
| `ring` | 1.102, 1.091, 1.095 | 0.5 |
| `dense --thin 50` | 1.152, 1.129, 1.144 | 0.3 |
| `lossy --mtu 1500 --tcp cubic` | 1.146, 1.108, 1.096 | before 0.3 |
| `remigration`: the sixth run, over the floor for a survey that is in place | 1.107, 1.107, 1.119 | before 0.3 |
| `league-window --thin 100 --scale 50 --gateways 2 --hosts 1` | 1.68 | 0.5 |
| ten random nights | a median of 1.086, and 1.206 at worst | before 0.3 |

## Simulated nights

These are of 0.5, by [the simulator](../docs/design/simulator.md), with one seed each. It does not charge for reading a result back before it is sealed. `workloads/ratios.txt` has the shrunk nights.

| workload | over the floor | goal |
| --- | --- | --- |
| `league-gathers-window --shrink 10 --thin 20` | 1.08 | 1.15 |
| `league-window`; `league-spot`, the same | 1.12; 1.32 | 1.08; 1.2 |
| `steps`: the first step; the worst of the next two | 1.42; 1.29 | 1.5; 1.25 |
| `steps --thin 10`, the same | 1.28; 1.23 | 1.5; 1.25 |
| `gradient`, the third run | 1.24 | 1.12 |
| `few-rounds`; `few-shots`, the third run, at `--shrink 20` | 1.12; 1.89 | 1.15; 1.6 |
| `big-image --thin 4`; `dense --thin 10` | 1.19; 1.11 | 1.13; 1.09 |
| `night --thin 10` with a dense result of 20 GB | 1.95 | 1.35 |

## Links, sites and saving

These are of 0.5 unless they say otherwise, and on real processes. The first five had eight cores for all daemons, and the first three had other work on the machine's other cores. The journal has the method for [links](fast-links.md) and [outputs](huge-pages-for-outputs.md).

| | measured | the limit, or the goal |
| --- | --- | --- |
| input from site to site, in 0.7 | medians of 9.8 and 8.6 Gb/s in two series; 7.5 at worst, and 6.7 in a first job | 31 Gb/s, by two hops of TLS and a hash |
| the same in 0.7 on 10 Gb/s, [to four nodes](fast-long-links.md) in jobs of 8 GB, with 16 cores | 5.0 to 6.1 Gb/s at 100 ms; 3.3 to 4.8 at 270 ms | iperf3, 7.7 to 9.0 at 100 ms |
| a model of 1 GB to 8 hosts | 3.5 to 6.7 s | a plain TCP chain, 1.4 s |
| outputs of 100 MB that one node absorbs | 4.9 to 5.9 GB/s | a plain loop, 10.8 to 15.6 |
| last chunk to saved, for 1 GB | 3.4 to 3.7 s | 3 s |
| 24 sites ready; 40 sites. On 20 cores, with two gateways each | 17 s; 25 to 29 s | 30 s; 60 s |
| submit to saved, [on separate machines](the-night-on-separate-machines.md): one gateway and store host a site; three of each; three and ten | 0.8 to 1.1 Gb/s of result; 1.8 to 2.1; 2.6 to 3.2 | each machine's network, 1 to 3 Gb/s |

## Short jobs

These are of 0.5, by `scripts/time-short-jobs` on emulated sites. The ranges are of two or three runs of 5 to 50 jobs each.

| ms | median | slowest | goal |
| --- | --- | --- | --- |
| 8 tiny chunks at one site, from warm Python | 105 to 107 | 119 | 12 |
| with `save=False` | 63 to 67 | 75 | 6 |
| from the command line; from C | 125 to 129; 118 to 119 | 238; 134 | |
| under Dask, which saves nothing | 25 to 28 | 33 | |
| a step with a model of 10 MB and an environment | 2,221 to 2,260 | 2,316 | 1,100 |
| with `save=False` | 1,386 to 1,453 | 1,508 | |
| under Dask, on the same links | 3,887 to 4,830 | 6,008 | |

In 0.7, on a quiet machine of 32 cores, the same tiny job takes 57 to 69 ms with its environment sent, also if that has 128 packages, and 35 to 40 with `save=False`. With `software=False` it takes 304 to 359.
Ray took 6 and Dask 23, and neither saves its result. The step takes about 1,900, or 1,250 with `save=False`. [The journal](two-writes-a-job.md) has the method.

By `scripts/time-python-calls`, 32 calls of 0.5 s through `gridspan.Executor` take 1.06 to 1.14 times as long as in a pool of four processes, and an xarray stack of 36 MB eight or nine times.

These are of 0.7, on six emulated sites of eight slots that are 40 ms apart, and a quiet machine of 32 cores. `gridspan bench jobs` makes such loads.

| load | measured | goal |
| --- | --- | --- |
| 200 users submit 10,000 jobs of 1 s; one run | 40.8 end a second, and the largest replica takes 400 MB | 38; 500 MB |
| a newcomer's tiny job meanwhile | 0.9 s, and 9.3 s for the slowest of 67 | 3 s |
| jobs of one chunk from 100 threads; three runs | 100 to 107 a second | 300 |

## Collectives

These are of 0.7.0: ten calls at five sizes on real processes, with two or three labs at once on one machine of 32 cores. Sums are of doubles, in their fixed order. The slowest rank is timed, and every result is checked.
The bound is the quickest flow, over all routes and with their delays, of what each site must receive. It charges nothing for headers or lost packets.

| time over the bound | ranks | at the median | at worst |
| --- | ---: | ---: | --- |
| `halvard.toml` | 12 | 1.11 | 2.6: Send of 1 MB |
| `ring-sites.toml`, whose long links lose packets | 8 | 1.26 | 3.6: Reduce_scatter of 16 MB |
| `league-sites.toml`, with links 50 times slower, up to 16 MB | 24 | 1.22 | 2.1: Reduce_scatter of 1 MB |

On halvard, as medians of three runs, but one run at 200 MB. [The journal](collectives-by-predicted-time.md#the-sweep) has the other two.

| s (bound) | 8 B | 64 KB | 1 MB | 16 MB | 200 MB |
| --- | ---: | ---: | ---: | ---: | ---: |
| Bcast | 0.078 (0.075) | 0.089 (0.079) | 0.127 (0.109) | 0.564 (0.510) | 5.81 (5.42) |
| Reduce | 0.077 (0.075) | 0.086 (0.079) | 0.129 (0.109) | 0.586 (0.510) | 5.65 (5.42) |
| Allreduce | 0.080 (0.075) | 0.093 (0.085) | 0.200 (0.130) | 0.715 (0.530) | 6.43 (5.44) |
| Scatter | 0.080 (0.075) | 0.082 (0.077) | 0.103 (0.082) | 0.204 (0.155) | 1.10 (0.973) |
| Gather | 0.077 (0.075) | 0.079 (0.077) | 0.094 (0.082) | 0.190 (0.155) | 1.15 (0.973) |
| Allgather | 0.079 (0.075) | 0.111 (0.077) | 0.113 (0.102) | 0.496 (0.426) | 5.18 (4.51) |
| Alltoall | 0.079 (0.075) | 0.084 (0.078) | 0.142 (0.114) | 0.995 (0.781) | 9.48 (8.96) |
| Alltoallv | 0.079 (0.075) | 0.082 (0.077) | 0.112 (0.102) | 0.528 (0.426) | 4.79 (4.51) |
| Reduce_scatter | 0.080 (0.075) | 0.084 (0.077) | 0.117 (0.102) | 0.552 (0.426) | 5.89 (4.51) |
| Send | 0.076 (0.075) | 0.087 (0.079) | 0.284 (0.109) | 0.702 (0.510) | 5.66 (5.42) |

With 16 ranks at one site, one at another and every cable at 200 Mb/s, calls of 4 MB take 0.5 to 1.2 times the stock Open MPI's time, but Scatter, Gather and Reduce_scatter 1.3 to 1.75 times.
Those are from [a busy machine](a-leaders-cable.md).

The rest are from before 0.3. On halvard the stock Open MPI took 61 s for a Bcast of 200 MB to 60 ranks, and 116 s for an Allreduce. 3,000 ranks are ready in 8 or 9 s.
LAMMPS's `in.melt`, cut to 25 steps on 14 ranks, takes 31 s, and 44 s under the stock MPI. Within one site the median call takes 0.8 to 1.03 times the stock launcher's time.

```sh
gridspan bench collectives workloads/halvard.toml --thin 330 --hosts 2 --gateways 1   # add --stock-mpi 1 to compare
gridspan bench collectives workloads/ring-sites.toml --thin 1000 --hosts 1 --gateways 1
gridspan bench collectives workloads/league-sites.toml --thin 2000 --hosts 1 --gateways 1 --slow-links 50 --up-to 16e6
gridspan bench collectives workloads/halvard.toml --every-call   # the non-blocking and persistent forms too
scripts/against-stock-mpi                                        # within one site
```

## Beside other systems

These are of 0.3 or earlier. The contenders took turns on one machine.

| work | Gridspan | the other | how |
| --- | --- | --- | --- |
| the shrunk `night` | 69.7 to 69.9 s | a master and workers under Open MPI: 156 to 162 s | `scripts/compare -c stock-mpi` |
| a later step of [a small inversion](../examples/inversion/README.md), on a busy machine | 2.56 s, and 18.4 MB on the links | Dask: 1.85 s and 6.3 MB | `make inversion-against-dask` |
| 120 chunks of 0.8 s, on eight cores | 12.8 to 13.2 s | `xargs -P`: 12.5 to 12.6 s | `scripts/against-xargs 8 4 3 traces:1000` |

Gridspan sums in a fixed order, and saves each result on a majority of its replicas. Dask keeps no second copy, and `xargs` throws its outputs away.
