# Results in tiles

This is the first design. [Who makes a tile, and when it crosses](who-makes-a-tile.md) has what was changed afterwards, and what is still missing.

**The problem.** Every reducer, and the reserve, copied every sparse partial, and all dense ones went to one collector. Simulated, seed 0, before any change:

| | seconds | last chunk to saved | uploaded | copied | the result |
| --- | ---: | ---: | ---: | ---: | ---: |
| `steps`, the first and the sixth | 114, 92 | 23, 11 | 94, 54 GB | 164, 147 GB | 2 GB |
| `gradient`, the third step | 183 | 29 | 14 GB | 42 GB | 4 GB |
| `big-image` | 1,618 | 57 | 150 GB | 383 GB | 100 GB |
| `dense` | 1,541 | 19 | 28 GB | 9 GB | 0.5 GB |
| `night --thin 10` with a dense result | 3,469 | 1,791 | 700 GB | 500 GB | 20 GB |

So copies are about three quarters of a sparse job's bytes. The large dense night is another matter: luanda's links need nine minutes for each of its partials.

## The design

**Where are partials cut?** Nodes could send slices straight to the owners. But then a partial is delivered in pieces, and the ledger, salvage,
previews and series would all have to know that. So a partial still goes whole to one replica, at its own site if there is one, and replicas cut it.
Only the reducer changed. The price is that a site without a replica sends its bytes twice, and that a replica must hold its site's partials.

**How do tiles agree?** Each replica works out a *recipe* from what all have said: the largest partials that hold no chunk twice, and of two attempts
the one with the lower digest. A tile's name is the sum of the digests of the recipe's partials that have written in it. A reducer seals only if all its tiles
have the names of one complete recipe. Nothing is agreed or logged, and two owners of a tile cost only bytes. A digest has 64 bits, and is taken from
the partial's index, which has a CRC for each 64 KiB. It guards against accidents only. With tiles named by their count of partials instead, the simulator's own check of a seal fails.

**Which tiles has a partial written in?** My first answer was all from its first cell to its last. A misfit at the end of a gradient would defeat that, so a replica looks, once, and tells the set.

**The way out.** A replica whose disk refuses anything, or that sees no progress for half a minute after the last chunk, copies whole partials for the rest of the job. The collector is gone.

## What it gains

Simulated, one seed each, with the same planner. *Soonest* gives a tile to the replica that lacks least of it for its links. *Shared out* deals tiles in proportion to links, whoever has what.
Dense results were always shared out, and the others went by *soonest*. Rows with a star were measured before the race below was mended.

| seconds | before | soonest | shared out |
| --- | --- | --- | --- |
| `steps --thin 10` | 92, 269, 293 | 94, 203, 227 | 91, 167, 178 |
| `gradient --shrink 4 --thin 8` * | 50.0, 45.1, 45.8 | 47.9, 43.6, 43.5 | 46.9, 44.4, 44.0 |
| `few-rounds --shrink 20` | 106.8, 97.1 | 106.9, 89.9 | |
| `wide-aperture --shrink 10 --thin 10` * | 146.3 | 146.5 | |
| `dense --shrink 10 --thin 20` * | 154.0 | | 153.4 |
| the dense night of 20 GB, `--shrink 10 --thin 10` * | 293 | | 280 |
| `big-image --shrink 4 --thin 8`, if it were tiled * | 405 | 398 | |

In the third step of `steps`, replicas sent each other 302 GB in place of 776: 236 of slices, 62 of second copies and 4 of tiles. In that of `gradient` it was 6.7 in place of 10.9.

**Wrong guesses.** I expected the owner that has most of a tile to win, since fewer bytes cross. On `steps` sharing out moves a quarter to a third more slices, and is faster.
I expected much for the dense night, and got 5%. And at first each replica told how many of a tile's slices it had, its own partials included. That count
lagged behind its list of partials, so two replicas each thought themselves ahead and fetched from each other: 21 slices for partials that had 18.

## Details, as of release 0.5

### Large results

A partial is never smaller than one chunk's output, which may take gigabytes. So what matters is how many cross, and how often.

- **Few partials.** Shares are made of aligned blocks, no finer than the **grain** at which one more partial costs as much
  time as a better balance saves. The plan also charges each site the bytes that it must send back (`planner/{assign,program}.rs`).
- **One partial at the end.** Each site keeps one block, its **finale**, for its last round, and runs the blocks that move to it first.
  So all its other partials cross while slots still work (`planner/{finale,queue}.rs`).
- **Mirrors.** A large partial waits on its node for its sibling. Where nodes are often lost, or one has notice, a second node gets a copy (`gateway/{partials,losses}.rs`).
- **Tiles.** A result of 4 MiB or more is cut into **tiles**: up to 128, or up to 4,096 if it is huge. They are made, hashed and
  written while the job runs, and again if a later partial touches them (`scheduler/reducer/tiles`, `storage/partial/tiled.rs`).
- **Light results.** If partials are narrow and the result is small beside the survey, every reducer copies all partials and makes all tiles.
- **Shared work.** If partials exceed a 32nd of the result, or the result a 16th of the survey, each stays on the replica that it was sent to.
  A tile's **owner** is the replica that was sent all its partials. Other tiles are dealt by link capacity, and their owners fetch the partials' **slices**
  and combine them in the tree's order. The reducers copy only combined tiles, as soon as no more chunks are expected there, and through each other where that avoids a thin link.

A tile is named by the digests of the partials in it. A reducer seals its result only when all tiles have the names that one choice
of partials gives them, and that choice holds each chunk once. So no result mixes two attempts, and ownership is only a schedule.
A replica whose disk fails it, or whose save stands still, copies whole partials instead.

Nodes keep what they have sent until two sites have it. One reducer, the **keeper**, copies a shared job's partials with what the links have to spare:
every five seconds, or every five minutes if each covers most of the result. Large ones are not copied for up to a minute after the first has come.
While the links out of the survey's site are busy, a result of over a 16th of the survey gets no such copies, and tiles yield to chunks until three quarters of those are in.

No host holds a whole result in memory: files are combined a block at a time, and a result is made a tile at a time.
