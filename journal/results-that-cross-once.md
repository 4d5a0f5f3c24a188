# Results that cross once

**The problem.** With a 4 GB gradient a simulated step uploaded 63 to 97 GB of partials, and the reducers copied twice as much
again. With a 100 GB image the links carried 1.8 surveys of partials, ahead of the chunks. And 96 shots of an 8 MB image put
1.7 GB on real links. `sim night` now prints how many partials were uploaded and copied.

## Where the bytes went

Full size, simulated, at 93416b2c. The first two have small models, to stand in for cropping.

| | time | uploads | copies | last chunk to saved |
| --- | ---: | ---: | ---: | ---: |
| `gradient` with a 0.8 GB model, second step | 246 s | 167, 70 GB | 141 GB | 86 s |
| `big-image` with a 1 GB model | 1,833 s | 82, 181 GB | 490 GB | 39 s |
| `dense` | 1,593 s | 65, 33 GB | 98 GB | 24 s |

**My first guess was that partials should be cut into tiles that each cross once.** That cannot be done as it stands. Two partials
that are not siblings can be added in a tile only if no chunk between them in the tree's order writes there, and kernels do not
say beforehand what they will write. And a list of the uploads showed that it is not where the bytes go: a step needs about 20
partials, and the rest were ragged ends. Each is as large as one chunk's output, 400 MB, whether it holds one chunk or 256.

- A staged survey was cut at arbitrary chunks, and each end of a stretch cost about ten partials.
- A second job dealt its shares before it knew the size of a partial, or that a site's idle slots had cached chunks to start on.
- The use of copies and the balancing undid each other's moves within a second, leaving pieces each time.
- Each step computed the samples again, and they split every block that moved.
- A first job's blind rounds lay side by side, so that none could grow into its site's share.

## What was kept

Seconds, scaled to full size from shrink 4 and thin 8, one seed. Each row includes those above it.

| | `gradient`'s three steps | uploads in the third | `big-image` | `dense` |
| --- | --- | ---: | ---: | ---: |
| drafts, one collector, first rounds with room to grow, no second sampling | 233, 211, 202 | 93 | 1,710 | 1,542 |
| a grain for every cut, and caches laid out on round numbers | 244, 192, 180 | 55 | 1,694 | 1,542 |
| large partials rank with chunks; copies are used site by site, and only to spare a fetch | 192, 182, 181 | 44 | 1,583 | 1,543 |
| cached chunks count as in hand before they are dealt | 192, 176, 175 | 37 | 1,583 | |

| then, one at a time | `gradient` | `big-image` |
| --- | --- | ---: |
| **twice the grain** | 196, 172, 175 | 1,586 |
| **leave early for the end's sake at 2 outputs' size,** not 1.25 | 225, 178, 177 | 1,552 |
| always leave at 2.4 outputs' size; at 3.5 | no change | 1,598; 1,568 |
| no reserve reducer | 189, 175, 171 | 1,602 |
| price a move by the best site's return, not the receiver's | no change | no change |

Priorities, on `big-image` after the first row: uploads and copies urgent 1,710; both with the chunks **1,583**; both in the
background 1,659; only copies in the background 1,691. I expected the background to win, since it leaves the survey's links to the chunks.
But reading ahead is there too, and the partials then piled up for the end. Waiting for every site's first report before dealing changed
nothing: the fault was in what the plan made of the reports. The variants were environment variables, and were not committed.

**Drafts.** No tile is known to be final, so a reducer makes each from the partials that it has, and again if one comes or goes. A
partial that is replaced counts as both, since two attempts may differ. The other way, to have jobs declare their outputs' boxes, would
have needed a new option and a check of every output, for the same end.

**One collector, or an owner for each range.** Owners would spread the last partials over three replicas' links. But a partial would
then be delivered in three parts, which must all come from one attempt. One collector needs no new state, and on `dense` the last chunk
is saved 19 s after it ends, which bounds what owners could gain. The price is that a dense job's work lies on one replica and on the nodes
that made it. So a second reducer copies it every five minutes, and a site no longer recomputes what is delivered when such a node leaves.

**Early saves.** A job used to save at half its length, whatever that cost. It doubled the traffic of an 18 s job, to guard 9 s of work.
Now an early save must cost its link under 1% of the work that it guards, and less than a 64th of that work's input unless five minutes have passed.

**The last moves.** On real processes the 96 shots still put 300 MB on the links, where 112 would do. Two causes were left. Sites
report at different moments, so one looked late for a single plan and lost its last chunk, which cut its one partial into five. A move
now pays for those pieces, and with large partials two plans must agree on it: in ten simulated seeds there were then six uploads,
against 6 to 14. And each 8 MB spread over relays to save a fraction of a second, which doubled or tripled its bytes. Such a transfer now keeps to
the direct link, if that is about the widest and takes under a second. The simulator does not model this last rule.

## What the new fault seeds found

The seeds from 500000000 on have large results. In the first 200, a blind plan never assigned chunks that filled no block, as in a resumed
job; and a partial waited for ever for a sibling that another site had delivered to the collector.

## At full size

Simulated, seed 0 unless two figures are given.

| seconds | before | after | aim |
| --- | ---: | ---: | ---: |
| `gradient`, the median step | 317 to 342 | 184 | 175, **missed** |
| the same with a whole model | 312 | 221 | 235 |
| `big-image` | 2,014 | 1,634 and 1,590 | 1,580, **missed** |
| `dense` | 1,593 | 1,542 | 1,490, **missed** |
| `bad-night` | 1,849 | 1,819 | no worse |

On real processes the 96 shots put 128 MB on the links, in one run. `big-image` first took 1,720 s: 186 of its last chunks were copied
to idle sites, and the uploads grew from 52 to 115. Such a copy now pays for the partials that it leaves.

**Where the rest goes.** `gradient` takes 24 s from its last chunk to saved, and `big-image` 68 to 102. A last partial is combined in its
site, uploaded, copied and drafted, and each step waits for all of the one before. I would next pass its blocks on as they arrive. And 45
of `big-image`'s 145 GB are overlaps between neighbouring partials, which a site could hold back until the sibling is in. `dense` is bound by the
survey's links after one of them drops. Before that, at shrink 4, they were a sixth idle for a third of the time, probably because sites could read no further ahead.
