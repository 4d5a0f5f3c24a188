# One seal for a host's files

## The problem

A node had six ways to know that what it gave its kernels was unchanged: a fixed time of modification, read leases, a file of checksums,
inotify, a hash of the unpacked tree, and a second reading by each of those that lay on a disk. The last ran after every chunk. With 1 GB of
software on a node that offered 12 GB, it took 0.47 s a chunk. If the account had run out of inotify watches, software in memory silently paid it too.

## What can change a file

A write, or a disk that gives back other bytes. The second matters only when Linux reads a page from the disk again, and software that "does not
fit in memory" nearly always does fit in the page cache. The old code read that cache, and not the disk, to find rot.

| option | why not |
| --- | --- |
| check every so often, and hold outputs back until then | 2% of 0.47 s is one check in 23 s. Either slots idle, or partials wait that long, also at a job's end |
| check only if the kernel read from the disk (`ru_inblock`) | another kernel may have read the bad page in |
| check only if the disk has been read at all | the node's own partials, and other programs, read it too. NFS has no such count |
| `mincore`, `cachestat` | a page that was evicted and read again looks like one that stayed |
| `mlock` | 8 MB for an ordinary account |
| fs-verity | exact, but the file system must have been made with it |
| serve the files through FUSE, checking each block | exact, but it needs namespaces, and slows every `import` |
| **keep the checked pages mapped** | chosen |

Eviction removes a page from every mapping, and a later read by another process maps it only there. So `/proc/self/pagemap` says exactly which
pages have left since they were checked. Only their blocks are read again. While `pgsteal_file` in `/proc/vmstat` stands still, not even the table is read.

Writes are reported by inotify, or without it by stamps. A stamp whose change time alone has moved, as when a warm kernel's link is made, leads to a reading and not to a failure.
Leases went: they stopped a write through a mapping, which needs root or a `chmod` first, and shows when the file is closed.

## What is left

A model that is larger than the host's memory is evicted all the time, and its evicted blocks are read again after each chunk. Only FUSE or fs-verity would avoid that.
So are the smallest files of a tree with more files than half of `vm.max_map_count`.
