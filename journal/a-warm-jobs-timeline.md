# A warm job's timeline

**The problem.** A warm Python job of eight tiny chunks took 200 to 800 ms, where Ray takes 7 and Dask 26 without saving anything. The goal was 25 ms, saved, also in a large environment. **It is missed: the job takes about 60.**

All times are from release builds on a quiet machine of 32 cores, in a lab of three sites that are 0.1 ms apart, with eight slots at the user's site. Release 0.7 before these changes (7c116ad8) and after them ran in turn, three times each.
The rows of the large environment and of the folders were run once. Each figure is a run's median, of 4 to 35 jobs, and every result was checked.

| ms | before | after | slowest job, after |
| --- | --- | --- | --- |
| the environment is sent, as by default | 224, 180, 206 | **57, 62, 69** | 73 |
| the same with 128 packages and 39,000 files; one run | 961 | **57** | 64 |
| the same with 100,000 exported folders; the second run | 197 | 71 | 81 |
| the same in a lease, with `save=False` | 188, 140, 197 | 35, 38, 40 | 47 |
| `software=False`, on the nodes' own environment | 834, 563, 678 | 304, 354, 359 | 420 |
| Ray; Dask: 300 jobs each, once, with no emulated links | 7.2; 26.1 | | 10; 43, as the slowest 1% |

The third runs logged every event, which made them a little slower. These are their median jobs, in ms for each step.

| | sent: before | after | `software=False`: before | after |
| --- | --- | --- | --- | --- |
| from `submit` until the site has the job | 155 | 25 | 26 | 20 |
| the task reaches the node | 5 | 5 | 6 | 6 |
| the kernels run, and the register admits what they have read | 23 | 20 | 253 | 157 |
| three levels of combines | 3 | 3 | 3 | 3 |
| the partial goes to a replica | 4 | 5 | 5 | 5 |
| the result is made, the closing check passes, and the end commits | 14 | 8 | 308 | 145 |
| the client has its array | 3 | 3 | 76 | 23 |

## What was removed, in order of size

**The environment was looked at for every job:** a listing, and five stamps of each file. Another account's files, and those on NFS or in memory, were read whole. By itself this change took the sent job from 345 to 78 ms (a lightly optimised build, on a busy machine).

| option | why, or why not |
| --- | --- |
| Remember it for the life of the program | Stale after `pip install`. A lease does this if it is given `software=`, and says so. |
| One stamp a file, on threads | Grows with the environment. It is what remains for NFS and for other accounts' files. |
| Watch the folders | Misses a write through another hard link, which is how Conda and uv install. |
| **Watch every file and folder** | Chosen. A mapping's writes are not reported until it ends, so each file that anybody has opened since the last job is asked for its writers. |

The watches are set by the second submission, which then takes longer, so that a single command pays nothing. Stamps are now trusted on NFS and Lustre too, [as a survey's are](a-surveys-index.md), and their server is asked for each. That is untested.

**Every module of an interpreter that is not sent was read and hashed word by word,** twice a job on the node, to leave prefixes out of its digest, and once more by the client. That was 63% of the node's samples.
The node now remembers which digests are of bytes without any prefix, which cannot become untrue, and finds paths with `memchr`. The client remembers digests by stamp. With the next two changes, that job takes half as long.

**Each of a node's slots worked out the job's confinement** (24% of the node's samples), and **each began with a fresh huge page** (9%). The first is now done once, and a few pages outlast the job. Neither was timed by itself. They ran side by side, and the step that holds both fell only from 23 to 20 ms.

**A wrong guess:** that the lightly optimised build hid a much faster product. The release build took 57 to 69 ms where that one took 78, since the time goes into system calls and round trips.

## A command's sandboxes

The same eight chunks from the command line take 109 to 121 ms, of which 72 pass on the node. Half of the node's samples are in beginning a sandbox for each slot, mostly in forking the node.
A trial let a command that comes twice within three seconds keep its cleared sandboxes, which then show the next job's files through links, as a warm kernel's do.
In turn on an overloaded machine, with a lightly optimised build, the medians were 401, 558 and 514 ms without it, and 228, 254 and 270 with it.
It is [still not merged](two-writes-a-job.md#kept-sandboxes-are-not-merged).

## What stands between 60 ms and 25

- **Four trips to a majority, of about 5 ms each here:** the confirmation, the submission, the register and the end. Each write syncs twice. The unsaved step, which has none of them and makes no replica's result, is about 25 ms faster.
- **About 10 ms in the client** before its first request, mostly in Python: pickling, a temporary folder, and loading the home.
- **About 13 ms on the node** for a chunk that takes none: each warm kernel's paths are looked at again, and the kernel loads the task.
- **New connections** for the task and for the partial, and a sync of the result before the log may carry it: 13 ms in all.
- With `software=False`, the node makes 108,000 `readlink` and 20,000 `statx` calls a job, nearly all for one dozen links. Each module has four aliases by way of `bin/python`, and each is resolved from the root.

Two trips a job would leave about 50 ms (derived). To reach 25, the task must also ride with the order to compute, and a small result with the node's report.
