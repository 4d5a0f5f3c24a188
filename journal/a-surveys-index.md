# A survey's index

**The problem.** An inversion runs each step on a random batch of shots. Shots have no fixed place in a file, so every submission read all the trace headers, which means the whole file.
Where stamps are not trusted, the job read them once more. At 400 GB and 2 GB/s that is 200 to 400 s before each step (derived).

The gateway's `rchar` for the third batch of 8 shots, 19 MB, from one SEG-Y file of 600 MB. These are counts, from one run each on three sites on loopback.

| the file lies | 0.6 | now |
| --- | --- | --- |
| on ext4, split by a key or by traces; also in a lease | 602 MB | **19** |
| on tmpfs | 1,224 MB | **56** |

The goal was 40. The 56 are the batch three times: once for the kernels, and [twice to show that it had one state](a-survey-that-stamps-cannot-watch.md). On NFS the later two should come from the page cache.
A host's voucher could stand in for one of the two passes on tmpfs, which would give 37. That would help only the stand-in for NFS, and not NFS, so it was not done.

## Where the index lies

| option | why, or why not |
| --- | --- |
| A file beside the survey | Exports are read-only, and a copy of the survey would take a stale index along. |
| In the user's home | Each user would scan, and the client cannot tell whether a file at another site has been written. |
| On the host that scans | Files are dealt out to hosts in turn, and nodes come and go. |
| **At the gateway, with a host's voucher for each use** | Chosen. The index decides nothing, so it needs no sync and no migration. |

The first design let the gateway trust a listing's stamp by itself. Then a later `verify = true`, or a withdrawn `immutable`, would not have reached it. Now one function, on the host, decides for a submission and for the job's own check.

## What vouches

| file system | voucher | why it holds |
| --- | --- | --- |
| ext4, XFS, Btrfs | the stamp | As before: dirty pages are cleaned, so the next write through a mapping is dated. The stamp must be two whole seconds old, since two writes in one tick leave the same one. |
| NFS, Lustre | the stamp | The server dates each write that it takes, other hosts see none sooner, and opening a file asks the server. **This is reasoned from the protocols. Neither was at hand to test.** |
| tmpfs | a number that a host draws anew after each writer | A store through a mapping moves no time at all. But a mapping keeps its file open for writing, a read lease tells whether any is open now, and inotify reports each that ends. Linux sends the report before it gives up the write count, so asking for the lease first misses none. |
| others, such as FUSE, overlays and GPFS | only the owner's `immutable` | Their times may lag or stay. |

Rereading only the batch's own headers was considered in place of vouchers. It cannot work: if an earlier shot is cut in two, every later one has another number, and its own headers are as they were.

One gap is known. If a file is overwritten in place and the power fails before its data reaches the disk, its new stamp may outlast its new bytes, and the index is then of bytes that were lost. A sync before each scan would close that, and would make every survey that has just been written wait for its disk.

## `gridspan.Survey`

It gives the first, the least and the greatest value of a word in each chunk, since boxes need the last two and a table of all traces would have a billion rows. One scan sums up fourteen usual words, so asking for `sx` and then `gx` reads the file once.
That is a second scan beside the one that divides the file. A `Survey` is one state of its files, and refuses jobs after any change: boxes and batches that were worked out from the old headers would otherwise be applied to other shots.

**Missing.** Each of a site's gateways has its own index. Stages and other jobs' outputs are scanned for every job, and have no `Survey`. A job outside a lease still lists every file.
