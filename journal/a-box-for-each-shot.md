# A box of the model for each shot

## The problem

Every site and every host got the whole model before its first kernel started. At 2 GB nobody noticed. With 40 GB, `big-image` simulated at
2,014 s where 1,476 s is possible, and a step of `gradient` spent most of its time waiting for 8 GB. A shot reads a hundredth to a tenth of that.

## What travels

The user's file is row-major, so a three-dimensional box is thousands of short runs of bytes.

| option | for a box of a tenth of each of two axes | why not |
| --- | --- | --- |
| the blocks of the file that the box touches | a tenth of the model, since each block spans the second axis | ten times too much |
| each chunk's box, cut at the source and sent with the chunk | exactly the box | neighbours overlap by nine tenths, and nothing is shared between them or between a site's nodes |
| **tiles: small boxes on a grid** | the box and its rim | chosen |

These are counts, and only the last was built. With tiles the cropped file is one more blob, whose block *n* is tile *n*. So the store, the fetcher,
its hedging and the nodes' trading serve it unchanged. A tile is halved along its longest side until there are about 16,000, or it has 64 KiB.
In a large array its rows stay 1 KiB long, because each is a read of its own.

## One version

Cutting tiles straight from the export would save the source's gateway a copy. But two tiles read an hour apart could then be of two models, and a stamp
does not show every write. So the source reads the file once, as it does any broadcast, and cuts tiles from that copy. The digest that the job records
covers them all. The cost is room for the model at one gateway.

## When a chunk may start

A site fetches a chunk's tiles with the chunk, and counts the chunk as fetched only when they have come. The prefetcher's order, its window, and the
handing back of chunks behind a dead link therefore hold for tiles with no rule of their own. The plan adds to each chunk the bytes that it reads and its
predecessor does not.

The first try sent tiles only by the direct link, as broadcasts go. A broadcast finds its detours by trading between sites. Nobody else wants a site's tiles,
so they take any route, as chunks do.

## What a kernel sees

A plain file with only its box, which the node assembles. A sparse file of the whole shape would have let programs keep their offsets, but a read outside
the box would give zeros and a wrong image with exit 0.

## Samples

About 96 chunks, spread over the survey, run first to show where it is costly. Each needs a box that its site may have no other use for. With them,
and before results were drafted by tile, cropping made `gradient` slower than sending the whole model: 16.4 s against 12.7 s at shrink 20. So a job takes no samples
if their boxes would come to more than a sixteenth of its survey. Such a job learns of costly shots only as it meets them.

## What it gave

Simulated at full size, just before the scheduler's ledger came in. Drafting the result by tile has its part in these.

| seconds | 0.3.0 | now | perfect | target |
| --- | ---: | ---: | ---: | ---: |
| `gradient`, three steps | 317 to 342 | 192, 184, 182 | 147 | 175 |
| `big-image` | 2,014 | 1,609 | 1,476 | 1,580 |

Both targets are missed. The model is no longer the cause: five sites start within 9 s, and the last within 24 s. What is left is the way back. In the third step the
last chunk ends at 152 s and the result is saved 29 s later; for `big-image` that takes 67 s. The next thing to try is to send a site's last stretch back
as it is computed.

In the lab, a site whose boxes lie in a sixteenth of a cube of 256 x 256 x 128 cells imports between a twentieth and a tenth of its bytes. A test holds it to that.
