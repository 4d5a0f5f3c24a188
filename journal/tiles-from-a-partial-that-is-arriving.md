# Tiles from a partial that is still arriving

**The problem.** A dense result of 1 GB took 3.3 to 4.4 s from its last chunk to saved, where 1.6 is required. Each step waited for the whole of the one before:
the node took the output in, the partial crossed the site, its replica read it all back, and only then did the tiles cross to the second site.

## The options

| | |
| --- | --- |
| Nodes cut their partials, and send each slice to its tile's owner | Not built. Owners follow from what the replicas hold, which nodes do not know. Previews, salvage and series all want whole partials |
| A site sends its last partial to a majority at once | Not built. It crosses the thin links whole, once for each replica, even if it overlaps others |
| **The replica reads the partial while it arrives** | Chosen. No byte takes another way, and no file has another format |

The node sends the index first. That gives the replica the partial's digest, and so the tiles' last names, and a checksum for every block. A read waits for its block, and gives up after two seconds without a byte.
Such a partial is listed apart, and counts as held for nothing: no node lets go of it, and no chunk is called saved. It enters a recipe only if that makes the recipe complete.
It must come from the replica's own site, since a tile that waits for a thin link holds up the next. It must have no gaps, or its index would not tell which tiles it touches.

A huge output is also taken in by several threads. Half of the node's time for 1 GB was Linux preparing fresh pages, on one thread.

| 32 quiet cores, d8465afa and an early form of this in turn, six jobs each | before | after |
| --- | --- | --- |
| last chunk to saved, 1 GB dense: the median | 3.7 s | **2.7 s** |
| the range | 3.0 to 4.0, and 9.9 on fresh memory | 2.4 to 3.4 |
| of that, the upload | 1.3 to 2.0 | 1.9 to 2.5 |

That form also had the deletion below, and told of an arriving partial a moment before it told of its maker. The changes were not timed apart. **1.6 s is missed.** The upload and the tiles now run together, and slow each other: both pass through one gateway and one replica.
For the one GB that gateway takes 5 to 11 core-seconds and the replica 6, where copies of memory and fresh pages lead the profile. Those are what is left to remove.
In the seeds with sliding outputs a partial can be read from the start of its upload, which checks the logic. Simulated nights have none of this, and are still charged for a whole seal.

## The seal

[An earlier attempt](one-home-for-a-partial.md#the-seal) read each tile back at once, from the page cache, and was undone. Now a tile that has stood for three seconds is synced, dropped from the cache and read from the disk.
The seal reads the younger ones as it did, so a short save costs the disk nothing more. A check names one writing of the tile, lapses if a reader finds the tile damaged, and does not outlive its process.

**What that gives up.** A tile that rots between its check and the seal now counts, as a result does that rots just after its seal. Readers' checksums and the scrub find both.
**What it gains** was not timed. The seal of 1 GB took only 0.04 to 0.06 s from the cache. It is for results that exceed memory, whose seal read the disk for as long as the writing had taken.

## One way fewer: built, and not merged

A replica makes all tiles alone if partials are small, if the job is of a series, or if its save is stuck. 230c55c2, which is only in the history, deletes that: every result of cells from 4 MiB on is made in shared tiles, and a stuck replica falls back as one with a failing disk does.
Simulated, `night`, `bad-night`, `salt` and `batches` did not move, and the later runs of `remigration` took 0.1 to 0.6% longer. 47 lab tests of replicas, store hosts and series passed before its last two fixes.
Those mend one mistake: a replica described its partials before it had said that it makes tiles, so two owners fetched the same slices. A test of the simulator caught it.
**It lacks a whole run of the simulator's tests, and new ratios.** Its price is that a series' partials get a second copy only from the keeper.

**Even then two ways remain.** Small results, concatenations and sums of traces are made whole by each reducer, and the last two still pass through the log host. A concatenation has no layout until its last chunk is in, and sorted traces have no tiles.
`SPREAD_BYTES`, and the 32 MiB from which a far gateway asks for a store host, are still fixed sizes.

## The save that stood at 92%

This was not reproduced, so it is inferred. Bergen computed 3,404 of 40,000 chunks, which is the missing 8%: its partials were on its own replica only, and nothing stood still.
They were wide, so their tiles were dealt to all five replicas, and four fifths of 21 GB had to leave bergen as slices. That takes about two minutes on its links.

The simulator's flood, with the new leader's wait taken out, sends 1,140 partials and still saves in 0.7 s, since the replica adds them up as they come. So the real ones probably lacked their siblings.
I tried giving a tile to any replica that has many of its parts. **That was worse, and was dropped:** from 64 parts the flood's save took 7.2 s, and from 8 a milder one's took 2.5 s in place of 1.1. One host then adds what five had shared.
An undisturbed step already sends 5 to 6 GB of slices for a result of 0.2. A replica should add up the parts that it has of a tile before they cross, but the tree's order allows that only for whole subtrees.
