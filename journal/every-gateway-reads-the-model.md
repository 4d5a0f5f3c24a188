# Every gateway reads the model

## The problem

Once [hosts passed tiles to each other](tiles-down-trees.md), a step of the small inversion took 1.35 floors, and its first kernels started after 1.5 to 2.3 of its 13.5 s. The leaders' logs showed why.

- The origin's leader copied the whole model and cut every tile, so its one cable carried every site's first box.
- The lab's files lie in memory, where times miss writes, so the job verifies its input. The leader then served nothing until it had hashed the model, copied it and hashed the copy. A file system whose times are not trusted does the same to 80 GB.

My wrong guess from reading the code was that the origin already served on demand. It did so only where times are trusted.

## Who cuts a tile

Only the last was built.

| option | why, or why not |
| --- | --- |
| The host that sees the file cuts each tile straight from it | No copy. But the job would depend on the user's file all night, and an uploaded model lies on replicas, which cannot give a tile's thousands of short rows |
| Gateways take tiles in turn | A tile has a row in a hundred planes, so every gateway would read nearly all of the file |
| **Gateways take bands: stretches of the file that hold whole tiles** | Each byte is read once, in large runs, from an export or from the replicas alike |

No gateway then sees the whole file, and yet `resume`, series and `--id` need its ordinary BLAKE3 digest. Blocks whose size is a power of two are subtrees of that hash.
So a gateway tells the leader each block's hash before it uses the block, and the leader merges them. The same list shows when a block that is read again has changed.

## Verifying without the wait

The file is still hashed once where it lies, before anything leaves, but that pass now gives every block's hash. A block that is the same when it is read again held those bytes when the pass ended, so it may leave at once.
A file that was merely touched is rechecked by two such passes, where the leader used to pull all of it through its cable again.

That first pass is still a wait, of the file's size over its disk's rate. Without it, a leader that died early would leave work that was done from bytes which nobody can compare any more. Ending it takes each band's hash in the log, and a result that waits for the second pass. That was not built.

## The order of need

With bands the first chunks were dispatched after 0.8 s, at all sites at nearly the same moment, though the origin's own needed only 3 MB. All awaited blocks had one rank, and the fetcher shuffles within a rank.
So every box was finished last. Awaited blocks now go first come, first served, and tiles of chunks that are only read ahead go after them. The rest of the model is read half a window at a time, so that a needed block finds little before it.

## Boxes

A step at full size cuts 1.28 TB of boxes. Writing 32 MB into a new file in memory and removing it took 25 ms of a core, and writing over an old one 10 ms (20 times each, on a busy machine).
So a box is written over one whose kernel has exited. A long-lived kernel may still have its last box mapped, and gets a new file.

## Kept outputs

Every byte of a stage passed through the leader of the site that made it, and then through the leader of each holder, on its way to the gateway that keeps it. A node now asks the leader which gateway that is, and hands it over there.
Any failure falls back to the leaders, so that the reasons for which a job fails are as they were. A test shows that both gateways take outputs. Its speed was not measured.

## What it gave

The second step of [the small inversion](tiles-down-trees.md), in floors, on 32 cores. Every result was right bit for bit. The aim was 1.3 in both columns, and it is missed.

| | many nodes a host | one node a host |
| --- | --- | --- |
| 089e1c8a | 2.89, 2.71, 2.81\* | 1.60, in an earlier run |
| trees of hosts | 1.35 | 1.48 |
| and bands, with no wait for the copy | 1.30 | 1.43 |
| and the order of need, and boxes written over | 1.40, 1.32\*, 1.45\* | 1.52, 1.74\*, 1.78\* |

The first and last rows' three runs were made in turn. In those with a star the machine's host stole 55 core-seconds or more. The last row also has other changes that were made meanwhile, to the scheduler and the gateways.

**So the order of need and the reuse of boxes have shown no gain.** With many nodes a host the first kernels began after 0.7 to 1.7 s, against 1.1 to 1.8, but the steps ended no sooner. In the runs with nothing stolen, one or two sites
went on for over a second after the others, which was not traced. A loss from these two changes is not ruled out.

In two steps a leader now sends 0.02 to 0.31 GB more than its other gateway, and it sent 1.1 to 2.2 more. That is up to 3.9 models a step, with chunks, partials and control included.

At full size, with the trees alone, steps took 2.62, 2.48 and 2.46 floors, where the first had taken 6.5. Gateways sent 108 GB and not 711, of which 4.4 were the job's files. Nodes wrote 18 GB and not 538.

## What stands in the way

- **The end.** At full size all was computed after 85 s, and saved 38 s later.
- **Partials.** A node with one slot is never given a run of neighbours, so nodes sent each other 647 GB in a step. Runs would also keep a node's next box near its last. They were not built.
- **The start.** In the small inversion the first chunks are still dispatched after 0.8 s, and where that time goes is not known.
- **Large cubes.** Cutting a tile reads and checks every block that has one of its rows. For a cube of 80 GB that is about 70 times the tile's bytes (derived).
- **The leaders** still receive all of their own site's tiles, and the origin's still needs room for the whole model, since it may have to stand in for the others.
