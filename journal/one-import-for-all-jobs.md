# One import for all jobs

**The problem.** Eight users' jobs on one cold survey put 6.6 to 7.9 times one job's bytes on the links. Each job tracked its own fetches, and they all wanted the same chunks at the same moment, before any was cached.

**What was built.** A site's leader keeps one table of imports, by the chunk's file, stamp and range. A job that wants a chunk which is on its way, or still at a gateway, waits for that import and may raise its priority.
The chunk stays until the last job has let it go and the cache has it.

| the import began | what the job does |
| --- | --- |
| after the job was opened | It uses the gateway's copy, which is as fresh as a read of its own. It asks the exporting site, with an empty range, whether it may have the file |
| before | It waits until the chunk is cached, and then has its digest confirmed like any cached chunk's. So a change that no stamp shows is still seen |

A job never inherits another's failure, and a job whose node could not load a shared copy fetches the chunk for itself.

Two races each let a chunk cross twice. A chunk used to be announced as cached before it had been written, so the gateway that holds it now says when it has been. And a chunk that was cached while another job was listing that host was forgotten by that job.

| 300 MB in chunks of 4 MB, to one site with 8 slots, over links of 200 Mb/s with a relay | surveys on the links |
| --- | --- |
| one job | 1.52 |
| eight users' jobs at once | 1.56, or **1.03** times one job's |

That is one run with real daemons on a busy machine.

## Options that were not built

- **Only through the cache.** It is less code, but shares nothing where there is no cache or the export forbids copies. It would also make seven jobs wait for a disk, and have the source hash each chunk seven times.
- **A digest for every import,** so that older ones could be used too. Every single job would pay a hash for each byte.

## What is left

Each job still has its own plan, so two jobs may send one chunk to different sites. That was not measured. `gridspan stage` does not share jobs' imports, and the simulator does not model the sharing.

## A survey's readers

At full size the slots of `quick`'s own site ran kernels for 53% of the time, and one of its 28 survey hosts had 40% of its time stolen. Readers were asked in strict turns, so the slowest can come to hold the whole window of fetches.
A gateway now asks the reader with the fewest unanswered reads. That this was the cause is a guess, and the change has not been measured.

A gateway that does not see a file also made a new connection to a reader for each cached chunk that it confirmed: 43,000 handshakes for a stage of `inversion`, and as many in each step.
It now uses its idle connections. That is the likely cause of the second `stage` that kept a leader's core busy for five minutes, but it was found by reading the code, and the stage was not run again.
