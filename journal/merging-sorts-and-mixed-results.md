# Sorts that merge, and a sum beside a concat

## `--regroup` without a scratch copy

**The problem.** Each reducer sorted all traces as it wrote the result, through a scratch file as large as that. Partials and the result can lie on store hosts, but the scratch file could not.
So one host's disk bounded a sort, and a replica with no store hosts needed three times the result.

| option | why not |
| --- | --- |
| Spread the scratch file over the store hosts | Another kind of remote file, and still a third copy |
| Sort only the keys, and then read each trace where it lies | A checksum covers 64 KiB, so a trace of 4 kB would be read sixteen times over |
| **Keep every partial sorted** | chosen |

A node sorts its chunk's traces, in memory up to 128 MiB. A combine already rewrote all its parts' bytes, and now merges them as it does. The result is one last merge. Earlier parts win ties, so
the bytes are those of one stable sort, whatever the tree's shape. A merge that meets a key out of order fails.

## A sum and a `concat` in one job

| option | why not |
| --- | --- |
| Two trees for one job | Each could pick another attempt of a chunk, and every ledger would double |
| Give each chunk a far-off range of cells | Tiles and reservations go by the result's length |
| **Put the bytes where a partial has its seismic headers** | chosen |

A partial is data, then headers, then an index. A kernel writes arrays and then the rest, so its output is still a leaf without a copy. Combines add the data and join the rest.
The price: there is one `concat`, and it comes last. The result's length is unknown, so such a job has no tiles, reserves no room, and is not summed in a node's memory. That cost was not measured.

## Figures

By `scripts/time-flows`: three sites of two slots, links of 50 Mb/s and 20 ms, and 102 MB of new noise in 96 shots. The build was at optimisation level 1, and the machine's load was 170 to 240 on 32 cores.

| | runs |
| --- | --- |
| links' MB, a filter of 0.5 s and a migration / the migration alone | 104 / 77, 84 / 80, 76 / 68 |
| the same with a filter of 0.05 s | 82 / 72, 85 / 78, 78 / 67 |
| the sort with a scratch file, where the links allow 8.1 s | 11.4, 10.6, 13.3 s |
| the merging sort, 25 minutes later; a third run was interrupted | 12.3, 12.0 s |

Two thirds of the survey are 68 MB. Why a chain sends more was not found out.
The two sorts did not take turns, and show no difference in speed. The room that merging saves follows from the code, and was not measured.

Reading is timed from submission to the fetched answer, at one site, from SeaweedFS on loopback. The load hides all differences between small inputs. Zarr is the worst gap, and was not profiled.

```text
small                        2048 bytes by_command  1.06, 0.86, 1.33 s
small                        2048 bytes by_c        0.87, 1.22, 0.70 s
small                        2048 bytes by_python   3.12, 1.86, 2.00 s
small.zarr                   2048 bytes by_command  1.07, 1.47, 1.49 s
small.zarr                   2048 bytes by_c        0.94, 1.24, 0.80 s
small.zarr                   2048 bytes by_python   2.32, 2.56, 2.61 s
s3://shots/small             2048 bytes by_command  1.96, 0.84, 2.46 s
s3://shots/small             2048 bytes by_c        1.08, 1.10, 1.48 s
s3://shots/small             2048 bytes by_python   2.43, 2.18, 2.19 s
s3://shots/small.zarr        2048 bytes by_command  1.59, 1.98, 0.87 s
s3://shots/small.zarr        2048 bytes by_c        1.01, 1.55, 1.09 s
s3://shots/small.zarr        2048 bytes by_python   2.33, 2.62, 1.64 s
large                   256000000 bytes by_command  1.46, 1.23, 2.21 s
large                   256000000 bytes by_c        1.07, 1.55, 1.54 s
large                   256000000 bytes by_python   2.63, 2.46, 3.02 s
large.zarr              256000000 bytes by_command  4.89, 4.01, 3.30 s
large.zarr              256000000 bytes by_c        4.64, 4.18, 3.80 s
large.zarr              256000000 bytes by_python   5.36, 4.73, 5.16 s
s3://shots/large        256000000 bytes by_command  2.55, 3.26, 2.82 s
s3://shots/large        256000000 bytes by_c        2.78, 2.43, 3.06 s
s3://shots/large        256000000 bytes by_python   3.14, 4.32, 4.63 s
s3://shots/large.zarr   256000000 bytes by_command  4.30, 4.13, 3.62 s
s3://shots/large.zarr   256000000 bytes by_c        4.33, 4.93, 4.90 s
s3://shots/large.zarr   256000000 bytes by_python   5.39, 4.41, 6.09 s
```
