# Work that grows with the links

**The problem.** The league's 24 sites, with two gateways each on eight cores, were not ready after 45 s in two runs of three. In the third they were ready after 39 s,
and half a minute later, with no job, the median link still carried 13 Mb/s.

## What grew with the square of the sites

| what | before | now |
| --- | --- | --- |
| reports on links | a copy for each member, each on its own route, every 2 s at rest | one frame for each member, down a tree that the report carries; at rest the pause doubles up to 64 s, and a new finding goes at once |
| the membership | everybody followed every gateway, got the whole text at each change, and checked every record's signature | neighbours only, the changed parts only, and no check of a text that has no new part |
| introductions | a new gateway sent its whole membership to every gateway that lacked its record, at each change | once, and only to a neighbour that has another charter or still lacks the record after 5 s |
| dialling | every gateway without a link, four times a second | down to once in 4 s, if it has never answered |
| probes | one link at a time | at most eight turns: a gateway with 40 links probes five at once |

Rebuilding the topology had [already been batched](control-always-passes.md).

## Options

- **Flooding reports, as adverts are,** would send each over every pair of gateways, which is 64 times a link with eight a site. Not built.
  A tree that relays work out for themselves needs them to agree on the graph. The source's own tree needs no state, and shrinks at each hop, so it cannot loop.
- **Following neighbours alone** has a hole: a gateway passes on only what it has adopted, so one that still trusts an old root would stop the new root's revocations.
  A member whose neighbour lacks something for a whole heartbeat therefore follows everybody, as before. No test has such a gateway in the middle of a chain of sites.
- **Probing all links at once** would hide each link's own capacity behind a shared uplink. Up to eight links are still probed alone.

## Measured

Real processes on a quiet 32-core machine, two gateways and one compute host a site, three runs each. Rest is counted over 10 s, from 18 s after the lab was ready.
The league is at `--thin 1000 --scale 50`. The 40 sites are a ring with 24 chords, of 20 to 200 Mb/s.

| | cores | ready, s | at rest, kb/s: least, median, busiest link | gateways' cores at rest |
| --- | --- | --- | --- | --- |
| league, before | 8 | over 45, over 45, 39 | 2,465; 13,300; 30,600 | 5.7 |
| league, all of the table above | 8 | 25, 27, 27 | 20; 212 to 226; 1,115 to 1,637 | 4.0 to 4.3 |
| league, and reports follow bulk | 20 | 17.5, 16.8, 16.5 | 20; about 110; 937 to 957 | 2.5 to 2.7 |
| 40 sites, the same | 20 | 29.0, 24.8, 26.6 | 23 to 29; 139 to 195; 2,527 to 3,582 | 5.0 to 5.5 |

**What each row of the first table gains by itself was not measured.**

**A wrong guess** was that the first table would be enough. A link counted as busy above 0.2 Mb/s, a busy link was reported four times a second, and those reports
were enough to keep it above 0.2 Mb/s. Only bulk now makes a link busy.

## What is missed

The goal was 20 kb/s on every link. The quietest link is at that already, with little but the heartbeats of its four pairs of gateways, and the busiest has fifty times as much.
The rest is presumably Raft, and the directives and reports between the scheduler and every gateway, several times a second; it was not counted by kind.
Slowing either would slow a failover, unless the fabric's own heartbeats stood in for them.

Every pair of gateways on a link still has a session, so eight gateways a site make 64. The league with eight a site has not been seen to start on one machine.

## The league's night

`bench league.toml --shrink 20 --thin 100 --scale 50 --gateways 2 --hosts 1` was run once on real processes. It was right in all 20 million cells, and took **1.68 floors**:
210 s against 125, with the nodes 60% busy and 11 of 8,000 chunks computed twice. Most of that is [the two gateways](the-league-behind-two-gateways.md), with which its simulation takes 1.45.

## What idle links carry

A build that logged every frame counted 20 s of the idle league, at `--thin 1000 --scale 50` with two gateways a site. One run, **at a load of 180 on 32 cores.** In kb/s, without packets' headers and acknowledgements:

| | reports on links | messages, other than vital ones | Raft's vital messages | all else |
| --- | --- | --- | --- | --- |
| the median direction | 73 | 66 | 0 | 11 |
| the busiest | 384 | 628 | 37 | 12 |
| all 76 together | 14,300 | 6,950 | 300 | 700 |

So Raft's heartbeats were a wrong guess. The messages average up to 1 kB, which fits the scheduler's directives: each repeats every site's leader, the reducers and the voters.
The reports are probably the load's doing, since a link whose control frames are 60 ms late counts as busy. The next step is a directive that says only that nothing has changed. It is not built.
