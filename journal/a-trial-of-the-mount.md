# A trial of the mount

## The problem

If kernels read the user's files through one read-only mount, sites could not differ, and the tracer and [the register](one-register-of-reads.md) could go.
MPI ranks already have such a mount. Does it serve a Python environment to 1,000 nodes, 150 ms from the origin? The aim for 10,000 cached opens is 8 times a direct run.

**It does not.** A cached open takes 160 times a direct one, and 1,000 nodes take 216 s to read what one import needs.
The causes are choices made for a folder that ranks write. A new server for files that cannot change might meet the aim, but none was built, so that is unproven.

## Method

`scripts/measure-mount` ran release programs of 089e1c8a on an otherwise idle machine of 32 cores. The far site has one gateway, one rank a node, and 1 Gb/s at 150 ms to the origin.
`import numpy, scipy.signal` (2.4.6 and 1.17.1) makes 3,103 calls on the environment's paths, of which 759 are opens. All ranks were traced.
Each lab starts with empty caches, and rank 0 first reads the import's files 64 at a time, as a remembered list would allow. The other ranks do not wait for it.

## One node and four

Seconds, as the median and range of three runs of `ahead,import,import,open,open,stat,miss`, with four labs side by side. The direct column has nine runs.

| step | direct | 1 node, export | 4 nodes, export | 4 nodes, the job's writable folder |
| --- | --- | --- | --- | --- |
| reading ahead | | 6.5 (6.4–6.5) | 6.4 (6.3–6.4) | 6.5 (6.5–6.6) |
| first import | | 3.9 (3.3–4.7), after that | 8.3 (7.6–8.8), beside it | 19.3 (17.5–20.2), beside it |
| second import | 1.0 (0.76–1.23) | 2.8 (2.3–3.1) | 3.3 (2.8–3.7) | 14.1 (13.2–15.0) |
| 10,000 opens | | 15.0 (13.4–15.3) | 16.8 (15.1–17.0) | 28.3 (27.3–31.5) |
| the same again | 0.043 (0.040–0.056) | **6.9** (6.7–7.8) | 7.7 (7.5–8.8) | past the time limit |
| 10,000 `stat`s of them | 0.034 | 0.36 (0.35–0.37) | 0.47 (0.40–0.48) | |
| 10,000 new missing names | 0.046 | 5.5 (5.5–6.3) | 6.0 (6.0–6.9) | |

On one node the writable folder was within 7% of the export. 135 MiB crossed the link, with one node or four.

**Without reading ahead** there is only one run, of an earlier form of the script, on an overloaded machine with two nodes and the writable folder:
the first import took 165.7 s, the second 19.4 s and a direct one 1.87 s, and 92 MiB crossed. That agrees with 759 opens in series at 150 ms, which take 114 s.
So a remembered list brings a cold import from two or three minutes to about 10 s. It moves more bytes, probably because it reads whole libraries.

## 100 nodes and 1,000

These ranks `replay` the import's calls and run none of its code. Directly that takes 0.04 s.

| nodes | runs | reading ahead, s | replay, median and last rank, s | crossed, MiB | the gateway sent, GiB | its core-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 2 | 6.9, 7.2 | 16.0 and 16.1; 16.4 and 16.5 | 163, 164 | 6.4, 6.7 | 366, 373 |
| 1,000 | 1 | 45 | 216 and 217 | 191 | 55.6 | 1,076 |

- At 100 nodes the last three columns include about 50 s of a further step, 10,000 opens, which no rank finished.
- Another run of 1,000 nodes was stopped at 200 s, when one rank had finished and the gateway had sent 56.1 GiB.
- All nodes shared 32 cores, which were three quarters busy, so real nodes would be faster. The bytes would stay: 55.6 GiB take 48 s at 10 Gb/s.
- Every one of the 1,000 ranks finished its replay, and the link carried the environment less than twice.

## The causes

These come from the code and from differences between the steps. Nothing was profiled.

| cost | cause |
| --- | --- |
| 690 µs a cached open | Every open asks the gateway for the file's attributes (`OpenFile::refresh`), even if the file is read-only. Linux also sends the node an open, a flush and a release |
| 550 µs a new name, present or not | A node keeps no listings, and asks the gateway for each name. A job on several nodes does not let Linux keep a missing one |
| 33 µs a call | The tracer: Linux answers a cached `stat` without the mount, so the rest of that step is tracing. It is a twentieth of an open, so removing it would not be enough |
| a second import of 14 s instead of 3 | Linux may keep no name of a writable folder that several nodes share (`Server::lease`). Exports do not pay this |
| minutes when cold | One round trip for each folder and each small file, and more for a large one, all in series |
| 57 MiB from the gateway for each node | Only sequential reads of later blocks use the tree of nodes, and a parent keeps just 64 blocks. Small files and first blocks all come from the gateway |

The origin also hashes each file again for every job (`Running::digest`). So a site that has all the bytes should still pay a round trip a file in its next job, and cannot start one while the origin is away.

## What failed, and wrong guesses

- The first guess was that tracing and the ban on cached names explained the slow opens. One node with cached names is still 160 times slower than a direct run.
- No job of the tables exited within its limit. On one node the steps took under 45 s, and the job was still there at 70 s. The closing check of 10,000 files is a suspect; the cause was not found.
- Seven labs side by side were to time cold imports without a list, a second job on a warm site, and a job's end. That batch overran its limit and its output was lost, so those three are not measured on an idle machine.
- Safety was not tested: no file was changed, no origin was cut off, and only the real imports depended on the bytes that were read.

## The verdict

Do not give kernels this mount, and do not delete the tracer on the strength of this trial. Keep its lower half, which checks blocks by digest and brings each into a site about once. A mount for kernels must differ in these ways:

1. **Send software eagerly, by digest,** and keep it on the node's disk. Even with a list, the mount triples a warm import.
2. **Answer names and opens on the node.** Pin a folder's whole listing and pass it to the nodes. Let Linux keep names, missing names and pages for the whole job.
3. **Keep opens out of FUSE where Linux allows it.** [A bare prototype](fuse-or-interposition.md) took 31 µs an open, which is already 7 times the 4.3 µs here. That leaves almost nothing of the aim for any other work.
4. **Remember what a program read,** and fetch and confirm that list in bulk, in a few round trips.
5. **Spread small files between nodes,** in packs, from a cache on each node's disk that outlasts a job.
6. **Make pins durable, and cover contents.** Today a site holds its pins in memory, by stamp, and a stamp misses writes through a mapping. With one pinned digest for all sites, versions could not mix.

That is a new server and not a reuse of this one. Try points 2 and 3 on one node first. If they miss 8 times a direct run, make the register cheap instead. [They met it.](a-view-for-kernels.md)
