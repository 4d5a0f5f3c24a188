# Timing 0.7 beside the others

**The problem.** The comparisons with other systems were of 0.3, Dask and Ray had never run the main job, and the stores had never been timed. [The results](../docs/results/performance.md) have the figures. This page has the choices, and the runs that failed.

## The main job under Dask and Ray

`scripts/night-under` uses the benchmark's own data, kernel and check. The image is of integers, so that any order of adding gives the same bits. These trials had a busy machine and a smaller night, one run each.

| option | floors |
| --- | --- |
| Dask, with all tasks submitted at once | 2.86 |
| **Dask, with two tasks pending for each slot** | 2.09 |
| Ray, with all at once or two a slot, and reads as tasks | not ended after 140 s, for a floor of 17 |
| Ray, with two a slot and an actor that reads; also with `SPREAD` | not ended after 150 s |
| **Ray, with the client placing each task** | 2.03 |

Ray's own placement probably sends tasks to luanda, whose slots look idle while they wait for their chunks. That was not traced, and somebody who knows Ray may do better.

Ray looks for a route to a public server and for a cloud's metadata service, even when it is told its address and its statistics are off. `scripts/peers.py` prevents both.
HyperQueue's `wait_for_jobs` looks once a second, so a tiny job took 1,010 ms. The script watches the outputs instead.

## Gridspan first lost that comparison

It took 2.17 and 2.07 floors, and one run was stopped after 100 s. **My first guess was too few cores, and was wrong.** The benchmark's kernel came from the wheel, in an environment that also had Ray and Dask, and a kernel in the active environment brings all of it.
A smaller run's table showed it: no host had its files before 44 s, and the nodes received 1.5 GB of them. From the tarball, on the same six cores, it took 1.09 to 1.13. A user who installs a static kernel in a large environment pays the same, once.

## Short jobs

- **The saved step takes 3.0 to 3.3 s, where [an earlier build](two-writes-a-job.md) took about 1.9.** I suspected that the environment was still on its way, so the script now sends it first. Three more runs, at d582ae4d, took 3.5, 3.3 and 3.0, and 1.3 to 1.6 unsaved.
  Their host withheld 600 to 1,000 core-seconds, so they are not in the results. The two builds were not timed in turn, nor with one environment. **A regression is not ruled out.**
- On halvard, Python's default job took 1,312, 264 and 290 ms, probably while its environment travelled. With the new warm-up, three runs were stopped after 140 s before their first figure. Use a small environment for that case.
- Beside a night of 0.5 s chunks, a tiny job on halvard took 0.3 to 1.1 s. One of the first three runs of the step was stopped after 130 s.

No gap had a cause that was both plain and small, so nothing was mended. [The tiny job](a-warm-jobs-timeline.md), [the array](files-that-kernels-leave.md) and [the xarray stack](python-by-name-and-plain-calls.md) have their profiles.

## Other runs that failed

- Three versions side by side on ten cores each, at `--shrink 20 --thin 10`: the first version took 1.41 floors, and 0.6 and 0.7 had not ended after 150 s. So the comparison ran one lab at a time, at `--thin 50`, and had time for `night` alone.
  Each run took the machine about 850 core-seconds under 0.7, and about 740 as the mean of the other two.
- Three sweeps of the collectives with small sizes were stopped after 150 to 260 s, and a sweep prints only at its end. Each timed call seems to cost over a second more than the call itself, which would explain it. Three small cases alone ended well.

## Files that users type

Variants of `--place`, `--costs`, a crop's boxes and a job file with `array` and `collect` had other line ends, encodings, headers and separators. None was misread, and each refusal named its cause. Decimal commas in two coordinates are refused. A store's settings were not tried.
