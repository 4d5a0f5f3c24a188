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

## What went wrong

- At first a request was never given up, only repeated elsewhere. When both of a site's providers had requests open at frozen
  or dead leaders, both windows stayed full for ever. A fault test found it. A silent provider's requests now expire, with a patience that doubles.
- The first patience went back to 2 s after each delivery, so on a link where one block took 10 s every block crossed 2.4 times.
- The simulator runs the fetcher between sites. Among hosts it only estimates the time: 750 hosts and 2,000 blocks would be 20 million events a night.

MPI's broadcast keeps the seeding state machine, without its summaries, expiry and late joiners. Its members never fail alone, and pushing saves it a round trip.
