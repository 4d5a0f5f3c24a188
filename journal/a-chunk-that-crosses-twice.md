# A chunk that crosses twice

**The problem.** One test of the cache failed in two opposite ways. Once a chunk did not cross again although its first attempt hung.
And on a crowded machine a chunk crossed again although no second kernel had started.

## No second crossing

A gateway lets go of a chunk once its only attempt has loaded it and is running. It keeps the chunk of an attempt that is still queued on its node,
since that one may be recalled, and does not look again when the attempt starts. So whether a hung chunk crosses again depends on whether it was ever queued.
The test demanded a crossing that the product rightly spares. This was found by reading, and not traced in a failing run.

That demand now has a test of its own, with a slot for every chunk, so that none is queued. The old test keeps its other half: whatever crosses again is counted as such.

## A crossing without an attempt

Logging every fetch and release showed one pattern in all the failures that were read. A chunk is loaded and released. Its attempt runs late, so it is fetched again for
a second one. The first attempt ends before the second has a slot, and the bytes are dropped unused. It costs one chunk on the links for each such straggler, and no answer.

| labs at once, on 32 cores | runs that failed so |
| --- | --- |
| 16 | 0 of 32 |
| 12, beside the audit | 2 of 6 |
| 48 | about a quarter; many more never filled their caches, which was not traced |

| option | |
| --- | --- |
| Let the test excuse a few | That is the weak test which issue K replaced. |
| Fetch only once a slot is free | Narrows the gap, but the first attempt can still end during the fetch. |
| Keep an uncached chunk until it is computed, while the store has room | No second crossing at all, and a second attempt starts sooner. It changes every read-ahead decision, so it needs the seeds and the ratios. |

**It is not mended.** The last option is the one to build.
