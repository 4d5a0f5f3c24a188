# Many stores through a mapping are joined

**The problem.** Linux writes a mapping back in whole pages. In a job on several nodes, a node records only the bytes that differ, since the others may be another node's.
An array of five million small integers changes one byte in four, and so became five million stretches. That took minutes, passed the limit of four million, and after a cancel lost most of the stores.

| option | why not |
| --- | --- |
| Refuse a writable mapping of one file on two nodes, and write whole pages | It refuses programs that are right today, such as ranks that each fill their part of one NumPy `memmap`. A whole page would still erase another node's `write()`. Linux also tells a mount of no `mmap`. |
| Refuse beyond a number of stores | At a cancel the refusal comes when the stores are already lost. |
| Ask the sequencer before each joined write, and fall back on single bytes | A round trip for each write-back, and the fallback is the slow path that loses stores. |
| Join without asking, and have the sequencer check | **Chosen.** |

A node records the first 131,072 runs between two syncs exactly, as before. After that it closes the gaps between runs, shortest first, until a stretch has 2 KB on average.
So ranks' halves may meet within a page, and their rows may alternate if they are long. With the write it sends where the bytes that it had read came from. If the file's bytes there
come from elsewhere by then, another node has written between its stores. The job fails and names the file.

**What the first plan missed.** A node skips the part of a page whose old bytes have been freed, since another rank has overwritten them all. That no longer follows if the other rank had
joined its stores. So a node reports each skip, and one within a joined stretch fails the job too.

**What is refused that worked slowly:** nodes that store to alternate cells or narrow columns, in over 131,072 runs each between two syncs.
