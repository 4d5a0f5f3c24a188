# One home for a partial

**The problem.** On separate machines the replicas wrote 159 GB to save the night's 2 GB, which is 16 bytes for each byte of its five copies. After [fewer makings of tiles](what-the-log-hosts-were-reading.md) the simulator still counted 116 GB:
13 of partials that sites sent, 39 of their copies on three more reducers, 42 of those reducers' own combines, and 21 of tiles. The aim was 3 bytes for each byte of a copy.

Figures are simulated, with seed 0, unless they say otherwise. They stop when the job is done, so they leave out the 4 GB of the last two copies.

## What each change gives

Each row includes those above it. The first three are `night --thin 25`, and the rest `--thin 50`.

| | GB written: partials and slices | tiles | seconds | last chunk to saved |
| --- | ---: | ---: | ---: | ---: |
| all reducers copy all partials, and make all tiles | 88.6 | 20.7 | 1,384.6 | 1.1 |
| a. each tile has one maker, and a keeper has second copies of the partials | 25.6 | 10.5 | 1,385.3 | 1.4 |
| b. a partial goes to one reducer at another site, and its node keeps the second copy | 14.0 | 10.5 | 1,384.1 | 1.2 |
| c. a tile's maker is the replica with most of its parts | 12.3 | 9.9 | 1,386.6 | 1.5 |
| **d. a tile waits for chunks that are one tile further away** | **12.3** | **6.0** | 1,386.5 | 1.5 |

That is 22.3 GB with the last copies, or **2.2 bytes for each byte of a copy**. Tiles are now written exactly once on each reducer. The links carry 1.43 surveys in place of 1.52.

- **a** alone gives 4.0, or about 3.4 with c and d, and is the safer design: losing a replica costs nothing. Saving half as often would have brought that to 2.6 (derived), but doubles what a lost site costs.
- **b** rests on the fact that the node is a site too. The work is at two sites as soon as the partial arrives, as it was before.
- **d** was an error by one. An output of 20 MB touches two tiles of 16 MB, or three, and the guess went by the narrowest part. Two thirds of the tiles were made and copied twice.
- Sending to the nearest replica, whether it is a reducer or not, wrote 0.4 GB more. Bounding the makings of a shared tile changed nothing here, and is kept for shuffled boxes.

## The loss of a home

Nearly all sites choose the same home, so its loss is the worst case: nearly all partials are sent again. They have the same digests, so the finished tiles stay valid, and no chunk is computed again.

| seconds | before | with homes |
| --- | ---: | ---: |
| `night --thin 50`, undisturbed | | 1,386.5 |
| the home's site is lost at 1,340 s | 1,396.3 | 1,396.8 |
| the home is lost at 1,370 s | 1,386.7 | **1,396.1** |
| another reducer is lost then | | 1,386.4 |
| `leader-death --shrink 4 --thin 50`, which kills a replica in the save; two seeds | 348.2, 348.6 | **350.6, 351.9** |
| `bad-night`, likewise | 475.6, 462.2 | 473.8, 468.4 |

**So a home that is lost in a job's last seconds costs up to 1%.** The other price is that a partial whose node dies without notice has one copy left, and nothing makes another. It is computed again only if its home is lost too.

Nodes now keep their partials until the job ends. That would hold up a node that has notice, a site that is being drained, and a few nodes with a large result. In those cases the site sends the partial to a second replica, which frees the node.

## Heavy results have no homes

I expected homes to give `offsets` its second copies for nothing, since its tiles cross anyway. But a reducer's own site then sends its partials away and gets them back as tiles.
On nominal links that cost nothing: 242.5 s against 242.2, and no site had over 61 s of work at risk, where some had all of it. Real links carry about 85% of that, and there it cost 3.5%:

| `offsets --thin 25`, links at 85% | seconds | last chunk to saved |
| --- | ---: | ---: |
| before | 265.4 | 18 |
| **partials stay at their own site** | 267.8 | 21 |
| homes | 277.2 | 24 |
| homes, and tiles in the background until 90% of the chunks are in | 278.7 | 28 |
| homes, and partials in the background for 200 s | 285.6 | 36 |

The second row differs from the first by changes c and d. Whether its 2.4 s are theirs or the seed's was not found out.
Whether a job shared its tiles used to depend on its smallest partial, and those of `offsets` lie near that threshold. So a run could fall into copying all 18.6 GB to every reducer, which fits the 94 GB that were written at full size. Now it always shares.

## The seal

The seal reads the whole result back, after the last tile. 250ba5bc read each tile back as it was written instead, so that the seal only synced. **That was undone.**

- **What it gained.** For 16 GB on three slow store hosts the simulator charges 4.4 s for the reading. On real processes the seal of 1 GB fell by about 0.1 s, and the job was no quicker (below).
- **Why it was undone.** A tile that has just been written is read from the page cache, which proves little about the disk. One that was damaged in the hours before the seal then counted towards the majority.
  Its checksums kept its bytes from users, but a result was called saved with fewer sound copies than are promised. The test of that case had been replaced by a weaker one, and is back.
- Checking at both times would read everything twice, for nothing that the seal does not find.

The seal's own reading may come from the page cache too, while a tile is still there.
I did not sync each tile by itself. Its write-back begins at once, tiles do not outlive their process, and only a sealed result counts.

## Previews

A preview came from the one replica with most chunks, which used to have them all. Homes broke that, and no test noticed: `fetch --partial` named chunks as missing that `status` called saved.
The replica that makes a preview now borrows the narrow partials that only others have, into a folder that goes with the preview (`replica/borrowing.rs`). Each preview fetches them anew.
The dashboard's image borrows nothing, since it is made again and again while the job needs the links. So it still shows one replica's share. Adding up the replicas' thumbnails would mend that, if they were told which chunks to leave to each other.

## Real processes

7c116ad8 against 3e990f31, in turn on 32 quiet cores. Other changes lie between them too, such as credit on relays, and the seal that was later undone.
The night is `--shrink 20 --thin 10 --seed 1` with an aperture of 0.015, so that its outputs exceed 1 MiB. Its result has 0.1 GB, and it ran once on each.

| | before | after |
| --- | ---: | ---: |
| the night: GB of partials that replicas wrote; of tiles | 3.17; 0.90 | 0.54; 0.29 |
| for each byte of five copies, with 0.2 GB for the last two | 8.5 | **2.0** |
| floors | 1.084 | 1.067 |
| one dense output of 1 GB on three sites with 10 Gb/s, from its kernel's end to saved: a lab's first job, three runs | 3.21 to 3.52 s | 3.27 to 3.48 s |
| its second job | 3.49 to 3.87 s | **4.01 to 4.43 s** |
| the seal, on the slower reducer | 0.17 to 0.25 s | 0.10 to 0.15 s |

**The aim of 1.6 s for 1 GB is missed, and the second job got slower.** The seal was never the cost there. The partial takes 1.4 to 2.3 s from the node to its own site's replica, and only then do its tiles cross.
Two cables in turn take 1.6 s even at their full rate, so blocks must be passed on as they arrive. Whether the reading back of tiles or another change slowed the second job was not found out.

## Soundness

The seeds from 809000000 have narrow outputs over 64 MiB, half with kernels that never give the same bits twice, half with store hosts that fail, and a third with allocations that end.
Three planted bugs are caught in them. The commit is as it was: all tiles have the names of one choice of partials, on a majority at two sites.

## What is left of the design

- **A finished tile should stand for its partials.** If replicas remembered a lost partial's description while all its tiles exist, a lost home would cost only its unfinished tiles, and heavy results would be guarded for nothing.
- **Nodes do not cut partials.** One lands whole on its home, and is read back. Cutting at the node, and passing blocks on as they arrive, is what a dense result needs: its last partial now crosses two cables one after the other.
- **Three other ways to save remain:** whole, for results under 4 MiB and for concatenations; alone, for series and partials of up to 1 MiB; and the fallback of a save that is stuck.
- Results are still spread over store hosts from a fixed size, and a small result's tiles lie on the log host while its partials may not. Concatenations, trace sums and previews still pass through the log host.

## Two gaps that a second reader found

- **Full nodes could hang a job.** Nodes kept delivered partials until the whole site averaged 1 GiB each, so four busy nodes among 200 could fill their disks first. Now a node that cannot write has the site send such partials to a second replica for 30 s, which frees them.
- **A cancel did not wait for a site whose chunks all had homes,** although their second copies were on its nodes. It now waits for every site that has computed a chunk of such a job. This has no test of its own.
