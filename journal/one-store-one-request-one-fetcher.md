# One store, one request, one fetcher

**The problem.** On a full-size night five sites stood idle for almost five minutes. The origin seeded each link with
pieces, never again seeded one that had once been late, and announced nothing until it had seeded all. So 1.24 GB of the model went round by a
50 Mb/s link. Inside a site the model passed down a fixed chain, where one host at 100 Mb/s held up 129 of 150 for 70 s.
Neither was a slip in one rule. In both, a *sender* had decided who gets what, and nothing measured whether that was working.

## Libraries

| | why not |
| --- | --- |
| iroh-blobs | Every blob is named by its hash, and a first night's chunks have none until they are read. It also brings its own endpoint and database. We took its shape: one store, and one request for a range. |
| bao-tree | It proves a range against a root hash, so it guards against a peer that lies. Sites are trusted not to, TLS covers the wire, and the model starts to leave before its hash is known. What is left is rot on one's own disk, for which a CRC a block is enough. |
| a cache library | The store evicts nothing: a blob lives while somebody holds it. The site's cache evicts by whole surveys, which plain LRU cannot do. |

These were judged from their descriptions, and not built.

## Between sites

| option | |
| --- | --- |
| Mend the seeding: let suspicion of a link fade | One more timer, and the next fault needs another. Not built. |
| **Receivers pull, and the origin is assumed to have everything** | Chosen. A one-block file still takes one round trip. The origin reads first whatever is asked for. |

I expected that without seeding the origin's links would carry the same blocks twice, and so slow the far sites. They do not: each site breaks
ties in its own random order, and prefers blocks that only the origin has. In the fetcher's tests (2 GB on `halvard`), the five sites have it after
7.9, 7.9, 8.2, 19.0 and 53.7 s, where their smallest cuts allow 7.8, 6.8, 7.6, 18.8 and 53.3. A 3 s blip on the only fast link costs 2.9 s.

The other gateways used to obey the leader's orders, piece by piece (340 lines). Now each is a read-through copy, and a rail is just another
provider, with its own measured rate.

## Among a site's hosts

The trouble with "any peer" is the leader, which has every block first. If all hosts may ask it, it sends many copies while it also feeds other sites.

| option | |
| --- | --- |
| Only the first two or three hosts may ask the leader | They can all be slow, and then a further rule is needed. |
| The leader refuses a block that it has just sent to another host | Exact, but 900 hosts would ask for each of 2,000 blocks. |
| A host asks the leader once it has been the only holder of something for a while | Built first. I saw before running it that with a steady stream there is always such a block, so in the end every host asks. |
| **The leader tells later hosts of each block later** | Chosen. The leader sends 1.06 to 1.12 copies. |

| 10 Gb/s hosts, in the fetcher's tests: the last healthy host's time over one transfer's | calm | one host at 100 Mb/s |
| --- | --- | --- |
| 8 hosts | 1.20 | 1.15 to 1.39 |
| 150 hosts | 1.64 | 1.65 to 1.67 |
| 8 hosts, with peers drawn only from the later half of the earlier hosts | 1.29 | 1.13 to 1.62 |

So a calm site that has the whole file at once is slower than with a chain, which took about 1.16. That concerns only the origin's own
site, and about a second there. Elsewhere the links set the pace.

On 105 separate hosts of one core each, with a 1 GB model, the last healthy host started after:

| | calm | three hosts at 100 Mb/s |
| --- | --- | --- |
| the chain (93416b2c) | 26.4 s | not run |
| pulling (fa3a928a) | 21.8 s | 20.3 and 19.9 s |

There the chain is the slower one even when calm, since the slowest of 105 unequal machines sets its pace.

## The model before the chunks

Eighteen separate machines of four cores had `halvard`'s links, a 2 GB model and a 20 GB survey, both on hosts at bergen. These are single runs,
each correct in every cell.

| seconds until the first host has the model | read at bergen | oslo | aberdeen | delft | halifax | luanda | the job |
| --- | --- | --- | --- | --- | --- | --- | --- |
| what the links allow | | 7.8 | 6.8 | 7.6 | 18.8 | 53.3 | |
| seeding (93416b2c) | 31.9 | 32.1 | 32.5 | 32.3 | 32.5 | 65.7 | 110.7 |
| pulling (fa3a928a) | 16.2 | 27.1 | 18.1 | 26.7 | 19.9 | 54.8 | 101.8 |
| with eight requests open to a provider in the site, and no reading ahead meanwhile | 14.1 | 14.3 | 14.8 | 17.3 | 21.3 | 55.4 | 96.2 |

The last run also had that hour's changes to the partials. In the second, the leaders had the model 10 s before their hosts, which kept only three
requests open while the leader's machine was busy with chunks. In the simulator, which has no such machine, holding back the chunks changes nothing: 22 seeds of `bad-night` average 1.142 with it and 1.141 without.

The three near sites still wait for the read at bergen. Its leader takes the file in and sends it out about twice, which in 14 s is near the 4 Gb/s that such
machines have moved before. I did not manage to measure that machine with plain TCP, so this is a guess. Next, the other gateways could read their stripes from the export themselves.

Two parts of that last design were changed afterwards, and the model's arrival has not been timed since.

- **Chunks are read ahead again while the model is awaited.** Holding them back made a simulated second run fetch 0.15 surveys where it should fetch
  under 0.1, and took `bad-night` at shrink 20 from 1.12 floors to 1.19. Holding them back only at sites with empty caches did not help.
- **A host keeps two requests open to its leader,** not eight. With eight the leader sent 1.18 copies to eight hosts in virtual time, and with two 1.06.

## Reading ahead

Without the cap of 8 GiB, `link-drop` at full size simulates at 1,580 s in place of 1,595, with 32 GiB of room. Ranking partials with the chunks made it 1,578.
The target of 1,570 is missed. Bergen's links are full from the start until 1,530 s, so the rest can only come from sending less over them. About 2 GB of that
is bergen's own early saves, and saving a quarter as often would gain about 5 s for four times the work at risk. That was not built.

## What went wrong

- At first a request was never given up, only repeated elsewhere. When both of a site's providers had requests open at frozen
  or dead leaders, both windows stayed full for ever. A fault test found it. A silent provider's requests now expire, with a patience that doubles.
- The first patience went back to 2 s after each delivery, so on a link where one block took 10 s every block crossed 2.4 times.
- The simulator runs the fetcher between sites. Among hosts it only estimates the time: 750 hosts and 2,000 blocks would be 20 million events a night.

MPI's broadcast keeps the seeding state machine, without its summaries, expiry and late joiners. Its members never fail alone, and pushing saves it a round trip.

## Details, as of release 0.5

### The store

Each gateway and node has one `Store` (`crates/runtime/blob`), with one budget for memory and one for disk.
A blob may have only some of its blocks, and can be read while others are still arriving. It stays for as long as some task holds it.

A block on a disk has a checksum, which stays in memory. A block that fails it is no longer held, and is fetched again like
any other that is missing. The store waits for its disk on threads of its own, so a disk that hangs never stops a heartbeat.

Saved results are not in this store. They lie in the replicas' own (`storage/blob_store`), are synced, and go only once the log has
committed their removal.

### The request

`Get { name, range }` (`protocol/get.rs`) asks for a range of a blob, and any holder may answer it. A name grants no access:
`BlobName::may_get` says which roles may ask which, and an export's rules are checked at every read.

The answer comes in steps (`daemon/get`). A holder that finds a changed file or a damaged block sends a fault in place of the next step,
so no doubtful byte ever leaves it.

### The fetcher

Receivers pull (`crates/core/fetch`). Holders announce which blocks they have. A receiver keeps each of its **providers** busy, and asks
for the block that it needs soonest, and among those for the rarest.

| receiver | its providers |
| --- | --- |
| the leader at the file's origin | the user's file, or the replicas. What another site is waiting for is read first |
| another site's leader | each site with a direct link, once for each rail. All sites, if nothing is arriving. Its own hosts, if they kept blocks from an earlier leader |
| another gateway | its leader |
| a host | about eight other hosts, and the leader as a last resort |

**A provider is judged by what it delivers.** Its rate is measured from the arrival of its blocks, and a slow one gets fewer requests.
A request that has taken twice as long as it should also goes to another provider, and whichever loses is cancelled. What was
measured of an idle provider fades, so one bad spell shuts nobody out.

**The leader sends its hosts about one copy.** It tells the first host of a block at once, and each later host a little later. By then they
have usually had the block from each other. If the first hosts are slow, the next ones simply get it from the leader.
Where a file is striped between sites, a host asks the gateway of the block's rail in place of the leader, until one fails or is slow.
A host through which the leader reads such a file offers none of it meanwhile.

An MPI job's large broadcast does not use the fetcher. Its members start together and never fail alone, so its root can send unasked,
which saves a round trip ([collectives](../docs/design/collectives.md)).
