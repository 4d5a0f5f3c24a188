# Fetching in stripes

**The problem.** `fetch` was one stream through one gateway from one host. It survived a broken connection but not its own death, and to get one named result it fetched all and dropped the rest.

| for many hosts at once | |
| --- | --- |
| The gateway reads ahead from several hosts | All bytes still pass one gateway, and a piece has up to 1 GiB, so a window that fits in memory reaches one host |
| The client fetches neighbouring stripes, and writes them in order | All gateways, but still one host |
| **The client fetches stripes that lie far apart, and writes each in its place** | It needs a file. Buffers in Python and C keep the single stream |

| for resuming | |
| --- | --- |
| Go on from the file's length | It has holes now |
| Sync each stripe, and then note it | A sync for every 32 MiB, and an edit of the file goes unnoticed |
| **Note each stripe's hash, sync nothing, and reread on resuming** | Resuming costs one read of what is there. The note covers the result's digest too, so another job's draft is simply overwritten |

The stripes' hashes are subtrees of the result's, so the whole is checked without a second pass. A range has no digest: its holder checks each block's CRC, and TLS guards each hop.
No rates were measured. On one machine all gateways and hosts share the same cores and disk, so it could show no gain.
