# Tiles down trees of hosts

## The problem

An inversion's step on 3,000 nodes took 6.5 floors ([the table](where-the-time-goes-at-full-size.md)). Each site's leader sent 63 to 141 GB for a model of 0.4 GB, and nodes wrote 538 GB.
Every node kept its own tiles on its disk. Only one node of a host traded them with other hosts, so all the rest asked the leader, and no other gateway served any.

The same shows on one machine in 78 s. Take `workloads/inversion.toml` with two runs and a tenth of its survey's bytes (`gb = 6`, `chunk_mb = 0.15`, `node_seconds_per_gb = 22500`), and run

```sh
gridspan bench light.toml --shrink 5 --thin 10 --scale 2 --seed 1 --gateway-mbit 500              # up to 19 nodes a host
gridspan bench light.toml --shrink 5 --thin 10 --scale 2 --seed 1 --gateway-mbit 500 --hosts 75   # one node a host
```

That is 300 nodes, a model of 40 MB and a floor of 10 s. The figures below are the second step's, in floors, on 32 quiet cores.

## Who asks whom

A site works through its chunks as one front, so all its hosts want the same new tiles at nearly the same moment. It is a broadcast of a stream, but nobody knows the stream in advance.
Only the last of these was built. The other figures are counts, for a site of 750 hosts and a box of 328 tiles.

| option | why, or why not |
| --- | --- |
| The fetcher, with one copy a host | Hosts announce what they have, so a tile that all want at once is announced by nobody, and all ask the leader. With one node a host this is what there was: 1.60 |
| A home host for each tile, by hash | Even, but a host dials 328 others for its first box |
| The leader names the hosts that have had each tile | Only hosts that need a tile carry it. But each tile has another order of askers, so a chunk takes up to 77 new connections |
| One tree | Half of the hosts send nothing, and the root's cable carries the whole site's tiles several times |
| **Eight trees, each in its own order, that read through** | Eight connections up and at most 24 down, whatever the site's size. The leader keeps no state for a tile or a chunk |

A host's rank in a tree is a hash of the host and the stripe. Numbering the hosts as they arrive would give more even trees, but two hosts with lists of different ages could then wait for each other.

The price is that a host passes on tiles which only the hosts below it need. If no two hosts shared any, each tile would cross six hosts of such a site, and each root would carry an eighth of what the site imports.

## One copy a host

A host's nodes are separate processes, and any may be paused. One shared file with an index in the keeper's memory would stop them all with it. So each tile is a file that appears by a rename and ends with its checksum.
A node that finds all its tiles asks nobody. Otherwise it asks its keeper, and if that fails it fetches them itself.

## What it gave

| | many nodes a host | one node a host | many, with cables of 10 Gb/s |
| --- | ---: | ---: | ---: |
| before | 2.98 | 1.60 | 1.33 |
| trees, and one copy a host | 1.35 | 1.48 | 1.30 |

Each is one run. In two steps with many nodes a host, the leaders had sent 14.3 GB and the second gateways 3.4. Now they sent 2.5 and 1.3, chunks and partials included.
