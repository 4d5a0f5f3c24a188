# Moving chunks, the cache and uploads onto the store

[One store, one request and one fetcher](one-store-one-request-one-fetcher.md) at first carried only a job's files.

## What went, and why it could

| was | is | what made it possible |
| --- | --- | --- |
| A gateway pushed bytes to a cache host, in a framing of its own | It holds the blob under a random id, and the host pulls it with `Get` | Chunks were already held that way for the nodes |
| `Call::Hash`, with its own search of the site's hosts | `Get` in the form `Digest` | A heartbeat between steps, so that a holder may take its time |
| The leader named a held chunk, counted its attempts, and a later call took over from an earlier one | The holder names it in its answer | Two attempts no longer share a name, so it does not matter which arrives first |
| The leader wrote raised priorities on the stream | The stream's own priority is the chunk's | Either end of an overlay stream could raise it already |
| Six queries of a cache host, with a framing for long lists | One listing, answered in bulk | |
| An upload was spooled to a file, and read again to be hashed | It is a blob, in memory if it fits, hashed as it comes | |
| A dozen loops with five pauses between them | `retry`, `hedge` and `from_any` | |
| The leader read its own site's files through a stream to itself | It calls the function | |

**It removed far fewer lines than we hoped:** about as many as it added, against a target of 4,000 more. The review counted stores, and we took
each for a copy of the same thing. Most of their lines are decisions that only they make: which survey to evict, how to recognise a renamed one, which host
sees a file. The plumbing that they shared was some tens of lines each.

## What was not moved

| | why |
| --- | --- |
| The cache's objects into `Store` blobs | A blob's checksums live in memory and it ends with its process. A cache entry must outlast both, so it keeps its file and its digest. It has threads of its own, since a cache disk can hang while the data folder is well. |
| Chunks through the block fetcher | A chunk has one source, and the plan has already chosen it. What is left to decide is the rail, which is the one with the fewest under way. |
| A node's chunk into a blob | A kernel reads it as its standard input, so it must be a file of its own. It is charged to the store's disk budget. |

## Software that is there already

A small inversion's step took 3.8 s against 1.4 in 0.3.0, because the user's environment now travels by default. Every host fetched the whole
archive for every job, only to hash it and find it unpacked. A host now asks its software store by the digest first. Only an archive that was
uploaded can be found so, since anybody can name a digest. If the unpacked files turn out damaged, the copy is dropped and the archive is fetched after all.

## The model at the near sites

They had a 2 GB model after 14 to 17 s, where their links allow 7.8 (oslo), 6.8 (aberdeen) and 7.6 (delft). We had guessed at the holder's leader,
and let its other gateway read blocks from the export itself. Then we logged each request's time, on 19 separate machines with `halvard`'s links
and gateways of eight cores. **The leaders had the model after about 9 s even before that change. It was their hosts that lagged.** A host kept two requests open to its
leader, each took 6 to 30 ms, and all of a file enters a site's hosts through the first.

| seconds until a host has it, in each run | oslo | aberdeen | delft |
| --- | --- | --- | --- |
| before (6ee5efc3) | 12.5, over 22, 15.2 | 17.0, 10.6, 16.8 | 12.8, 11.4, 12.2 |
| the other gateway reads the export | 13.9, 15.0 | 14.7, 14.9 | 26.8, 12.7 |
| that, and four times the requests inside a site | 9.7, 9.9 | 10.6, 8.9 | 10.5, 9.2 |
| four times the requests, but only the leader reads the export | 14.9 | 12.6 | 12.8 |
| both, and windows of 200 ms between sites in place of 80 | 9.6 | 15.5 | 10.7 |
| **the other gateway reads the export, and the first host keeps eight requests** | 10.9, 13.4, 10.6, 9.0 | 8.7, 8.7, 9.8, 9.3 | 8.6, 8.8, 10.0, 14.6 |

So reading the export gains nothing alone, and about 3 s in one run where the holder's own hosts drew two copies from its leader. The median is now
1.3 times the bound, against a target of 1.2. Halifax takes 19.5 to 20.2 s (bound 18.8), and luanda took 58 s in the one run that waited for it (53.3).
The holder's leader alone needs 6.5 to 11.7 s to take the file in on these machines, whose speeds vary twofold. On a lab, a link that has been idle also loses its first two seconds.

In the last row the second host kept four requests, and the others two. The leader then sent 1.17 copies to 48 hosts in the fetcher's tests, which allow 1.15.
So they now keep two and one, which only just passes, and has not been timed on machines.

With that row's build, 100 separate hosts of one core had a 1 GB model after at most 17.7 and 15.6 s. With three of them at 100 Mb/s, the others had it after at
most 16.7 and 16.5 s. All four results were correct.

## What the simulator asserts

It runs the real fetcher, cache index, directory and prefetcher, and now checks them as it goes: every wanted block is under way or waiting, no request
leaks, the index's counts agree with its entries, a survey in use is never evicted, and a site reads ahead only within its store's room. The last found a bug at
once. Chunks that had been read ahead and then fell back in the order were not counted, so a site could overrun its room.

## A slow cable

A replica's cable of 20 Mb/s was not named in 30 s. It is pinged over the overlay, whose segments are as large as a ping, so all of a ping's bytes
arrived at once and it seemed quick. The first byte now goes alone, and it was named after 10 s. A host's cable of 100 Mb/s was named after 3 s, and 4 s before a visit that
cannot tell stopped ending a suspicion. These are single runs on a busy machine. The audit's replica was still not named within 30 s afterwards, so there is
another cause, which is not known.
