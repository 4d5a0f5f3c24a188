# What a node and a fetch spend

## The node

`inversion` with a fiftieth of its nodes and of its survey, so that chunks, outputs and the model keep their sizes: 60 nodes, two steps, under `perf`. The machine was overloaded, so only the shares count.

| of the nodes' processor time | |
| --- | ---: |
| writing files in memory, which is probably the model, and removing them | 19% |
| sockets, ciphers and their copies, for partials, chunks and the model | about 16% |
| reading files in memory, mostly outputs into the pool | 10% |
| **preparing the pool's pages** | 8% |
| looking up paths | 5% |
| searching and adding cells | 2% |

The rest is spread thinly. The pool gave back what had been idle for three seconds, and a chunk takes a little longer than that. So each output was read into fresh pages. They are now kept for fifteen. That was not profiled again.

### Why an output is still copied

With eight slots and outputs of 100 MB, the copy into the pool is 57% of the node's time, the add 21% and the search 12%. Keeping the output mapped as the partial's own pages would spare the copy. It was not built:

- A cgroup charges those pages to the slot's sandbox for as long as they last. A leaf that waits for its sibling would count against the next kernel's limit, and could have it killed.
- A file of huge pages cannot be sealed. A lease shows that nobody has it open, but a kernel can hand on an `O_PATH` descriptor, and cut the file short later. That is `SIGBUS` in the daemon, for all its users.
- A sealed `memfd` has small pages, which [cost more than the copy](huge-pages-for-outputs.md).

Mapping it only for the add avoids the first. But the node would then have to combine before its leader orders it, and a leaf could no longer be sent or discarded by itself. 
**So 10 GB/s is missed:** on quiet cores a node absorbs 8.9 to 9.4 up to its last chunk, and 6.4 to 7.1 up to the save. Before, that was 7.9 to 9.6 and 5.8 to 6.8.

## The fetch

A fetch into a file read all of it again to look for an overflow, and began its write-back only at the last sync. Both now happen stripe by stripe, beside the receiving. Stripes' buffers are used again, and there are eight lanes at least, since each stripe waits for the scheduler.
A pipe gets a result of 64 MiB or more through one stream, as it comes. A smaller one is still checked whole first.

A fetch of 1 GB into a file, at a site that has it, took 1.5 to 2.6 s before and takes **1.0 to 1.3 s,** with the command's start and its sync. That is six runs each in turn, on 32 quiet cores with no cable.
The changes were not timed apart, nor was a pipe. If the disk takes 0.8 s, as it did when the aim was set, the median of 1.2 s is 67% of its rate.

The 0.7 Gb/s of the first run at full size was not reproduced. A site whose replica is not among the first majority has no copy yet when its job ends, so a fetch there crosses a link. That is a guess.
