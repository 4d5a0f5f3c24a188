# What "one store" came to

**The problem.** The design asks for one store, in which a block is passing, cached, kept or saved, and for two requests, `Get` and `Put`.
A review counted five stores and ten further requests for bytes, and estimated that merging them would save 3,000 lines.
Each store had its own checks and its own room, and two took disk that no budget knew of.

**The outcome** is a part of that. Gateways and cache hosts now take bytes by one request, and two of the stores are gone. Saving is as it was.
**It did not save lines:** see [what it cost](#what-it-cost).

## The stores

| before | its check | its room | after |
| --- | --- | --- | --- |
| passing blobs: chunks, jobs' files, tiles at gateways (`blob`) | a CRC a block | the store's budgets | the same |
| kernels' checkpoints, a file each | none until a node had fetched all | a quarter of the budget | blobs, so a damaged block stops at its holder |
| the view's spool, a ring in one file | BLAKE3 at every read | an eighth of the free disk for each job, outside the budget | `blob::Spool` |
| the ranks' spool, a blob for each block | a CRC | half of the budget that was free when the job began | `blob::Spool` |
| the cache: surveys, files, stages and kept outputs (`store/cache`) | BLAKE3 an object | quotas | the same. It already was one store for "cached" and "kept" |
| a host's tiles, a file each | a CRC a tile | its own | the same |
| a host's software | seals | its own | the same |
| copies of scanned objects (`sources`) | none | a quarter of the budget | the same |
| saved results and shares (`storage`) | BLAKE3 a block | claims | the same |

Nothing on a disk has changed its layout, so no migration was needed.

**Which spool?** The ranks' was shorter, by 80 lines. But it punches a hole for each block when its job ends, and every job has a view.
So the ring stayed. It now grows only while it has less than its part of what the budget has *left*, so that jobs which begin together cannot take it all.
That was possible for the ranks' spools, which each measured the budget once.

## The requests

| before | after |
| --- | --- |
| `Keep`, `KeepCopy`, `Cache(Put)`, `Checkpoint(Keep)`: four exchanges, four loops to send and four to receive, and a new connection each time | `Put`. Its bytes travel in `Get`'s steps and are read by `Get`'s `Answer`, on a connection that is used again |
| `Checkpoint(Fetch)`, with a relay of its own | `Get` |
| "a length, and then a file", for ranks' files | gone: the length was known |
| two ways in which a gateway sent a file's blocks | one |
| `Partial`, `Slice`, `Tile`, `Store`, `Save` | the same |
| `Hold`, `Carry` | the same. They carry no bytes, but ask another gateway to `Get` some |
| `FolderBlocks`, `Base`, `View` | the same |

A `Put` inside a site waits for the taker's word before it sends, since a full cache would otherwise be sent every output, host after host. Between sites it does not, which would cost each of a stage's chunks a round trip.

## What it cost

Lines of the product, without tests:

| change | lines |
| --- | --- |
| `Put`, and checkpoints as blobs | +165 |
| one spool | -5 |
| ranks' files by their known length | -22 |
| one way each to ask a member, to load a saved blob and to send a file's blocks; a measure of the disk that nobody read | -59 |
| circles of imports | +6 |
| **all of those** | **+85** |
| the fix of `stage` below | +14 |

The estimate of 3,000 came from the sizes of the modules. But nearly all of their lines are policy: what is evicted, who is asked, what counts as lost. The loops that move bytes were 10 to 20 lines each,
and one general exchange is longer than four special ones. It will pay only if `Store` and `Save` join it. A search for repeated lines found no pair worth merging in these crates.

It is no slower, and no faster. Three sites were network namespaces on one idle machine of 32 cores, with no emulator, and 8 slots computed. These are seconds, from four alternating runs of each build.

| | before | after |
| --- | --- | --- |
| 2,000 kept outputs of a few bytes | 3.77, 5.03, 5.45, 5.53 | 3.64, 5.16, 5.02, 5.16 |
| 64 kept outputs of 32 MiB | 2.63, 2.35, 2.08, 2.27 | 2.15, 2.29, 2.36, 2.22 |
| a named stage of 1 GiB at two sites | 2.75, 2.21, 2.36, 2.41 | 2.23, 2.34, 2.23, 2.15 |
| a kernel reads 1 GiB through its view | 5.34, 3.00, 3.09, 3.00 | 2.86, 2.83, 3.22, 2.74 |
| a model of 1 GiB | 2.31, 2.26, 2.28, 2.12 | 2.11, 2.43, 2.19, 2.21 |

I expected the small outputs to gain from the handshakes that they no longer need. They did not. Each is also synced three times, which probably sets their pace.

## What a review found

All five were found by reading. No test had failed.

| defect | what was done |
| --- | --- |
| A view's spool held up to a quarter of the budget until its job ended, but outputs are admitted against all of it. A larger output than the rest was sent again for ever | All views of a daemon share a second budget, half as large. To clear spools on `StorageFull` would have needed a list of them, and a hook wherever room is taken. The ranks' spool is still within the first |
| The view's spooled blocks had only a CRC | BLAKE3 at every read again. The table above was measured without it |
| `Put` gave an output's sender 5 s a block in place of 600, so a stalling disk meant resending without end | 600 s again. It has no test |
| A walk that passed a folder of mode 0711 failed its job, and an MPI job too | `Refusal::Unlistable`: listing it is denied, as on the disk, and only a lookup in it is fatal. A folder that is too large, or a failing disk, stays fatal for both, since a walk would miss files that it finds on the disk |
| Reading a link to `/dev/shm`, or to `..` at an export's top, fails the job | **Left.** FUSE cannot tell `ls -l` from following the link, and does not see the rest of the path. With `/dev/shm` exempt, `scratch/gain` would seem absent although the user's site has it |

## What was not merged, and why

| | |
| --- | --- |
| Saved results, and the five requests of the replicas | Their deadlines and their order were being changed at the same time, for the save at full size. `Slice` and `Tile` fit `Get` well: a referral is `Refusal::Elsewhere`. `Partial` does not, since nodes first agree on a layout. |
| The cache with the passing store | A chunk that overflows the memory and is also cached is written twice. To write it once, a blob would have to lie in a cache's object file, whose name is known only at its end. The cache may also be on another host. |
| A host's tiles | Several processes share them, by renames. The store's index is in one process's memory. |
| Copies of objects | Their scanners block and seek. |
| The leader's own imports with those that it delegates | The leader could send `Hold` to itself, for 45 lines less. But its streams would no longer open in the order in which it wants the chunks. |
| **Caching a stage, or a job's output, where it is read** | The cache finds a chunk by its export, confirms it with that export's site, and clears it when the export is withdrawn. Such a chunk has no export. It would need its stage's `keep` rule and its job's removal followed at every reading site, or copies would outlast what their owners allow. That is a feature, not a consequence of one store. |

## Why `stage` returned early

At full size a stage took one minute in place of five, and its job still read 42 GB from the origin. That run's output was not kept, so which of these it met is not known. Both are real, and the first is fixed.

1. Staging used a job's view of the cache, which gives the hosts a second or two to list what they have. With a large survey they list everything, and the leader then reads all of the manifest, but only if they listed something.
   So full caches were the slow ones, and a host that had not answered counted as having no room. Staging and warming now wait for every host, for up to a minute.
2. A cache evicts only for its quota. On a disk that is full first, it refuses all new entries, and keeps the old surveys. **This is still so.**
   A fix evicted as much as the entries being written lacked. Its test staged four surveys of 16 MiB on disks of 24. Without the fix the second lacked room for 18 of 32 chunks.
   With it, the fourth lacked room for one chunk in 2 runs of 20, for a cause that I did not find. The fix and its test are in the commit before "Withdraw the eviction for a full cache disk".

Either way `stage` said "no room" and exited with 5.

## Circles of imports

Counted as groups of a crate's files that reach each other, with each name followed to the file that defines it.

| crate | before: groups, files | after | what is left |
| --- | --- | --- | --- |
| `model` | 2, 14 | 2, 4 | `job` and `cost`; `export` and `job/chain` |
| `protocol` | 5, 16 | 1, 2 | `reads` and `reads/listings` |
| `fetch` | 1, 3 | none | |
| `store` | 1, 3 | none | |
| `daemon` | 1, 2 | none | |
| `blob` | 1, 2 | 1, 2 | a store makes blobs, and a blob uses its store |

The types were moved to the files that they belong to, and their public paths stayed.
