# Every gateway carries bulk

**The problem.** A full-size night took 1,564.9 s because one machine at bergen could not carry the site's
2,350 Mb/s of links, while the second gateway stood idle. Every byte of the survey crossed that machine
twice, in from a host and out again, and so did the chunks for bergen's own nodes.

**Options.** Only the third was built. The other two fail on arithmetic, for three gateways of 1,000 Mb/s.

1. *Give each link to one gateway.* Measuring stays as it was. But a chunk's segments leave on several
   links, so two thirds of them would first cross to another gateway: 2,350 Mb/s on the links would need about
   3,900 of the 3,000 that the interfaces have. And no link could be faster than one machine.
2. *Keep the leader as the end of every stream, and use the others as lanes.* All bytes still pass through it.
3. *Rails* (chosen). Gateway k of each site pairs with gateway k of the others, and a chunk keeps to one rail from
   the holder to the node. A mesh of all pairs would use unequal machines better, at nine congestion
   controllers on a 50 Mb/s link in place of three.

**Who gets a chunk.** The rail with the fewest under way. It needs no rate, so it cannot have a wrong one.
The other gateway keeps the chunk for as long as the leader keeps a stream to it open, which gives release,
cancellation and the leader's death one mechanism. A node always asks the leader and is sent on. That
costs a round trip inside the site, and kept the messages between leader and node unchanged while both were
being rewritten.

**What went wrong.**

- My first division of a link gave each pair a part in proportion to its recent rate, and at least a third.
  Rates are noisy, so the parts added up to more than one. The 50 Mb/s links were overdriven, and luanda
  computed 302 chunks where one gateway gave it 548. I first blamed the rule for detours. The fetches' times
  showed it: 1.9 s each against 0.9, with links half empty. Parts that add up to one gave 528.
- On 23 separate machines the same code still starved luanda (308 chunks, 1.19 floors), since TCP's counters
  read a 50 Mb/s link as up to 102. Over QUIC, with a controller for each pair, it got 1,168 and the night took 1.074.
- Letting a segment change rail at a small price was a trap that I saw before measuring: when all rails are
  full, one always looks a little shorter, and each change loads two more interfaces. It is now a last resort.
- Priorities held only within a pair, so reading ahead on one rail took a third of a link from chunks that were
  needed on another. On a full link each pair now waits for its siblings' more urgent bytes.
- A cancelled fetch ran on for up to 25 ms at the other gateway, until the next acknowledgement. The cache's test,
  which counts every chunk that enters a site, found it. Cancellations now leave at once.

**A gateway's limit.** From the wide area, a slow machine and a slow uplink look the same, and an interface's
stated speed says nothing of the processor. So a gateway has its own site's hosts echo 64 MiB, and raises the figure
whenever its interface's counters show more. On the separate machines, four cores gave 1,200 to 2,300 Mb/s each
way at once, and one core about 800.

**Not striped at first.** A job's model took the leader's rail, as MPI messages still do. The simulator gives 1.044 floors with
fast gateways and 1.049 with three of 1,000 Mb/s, and I trusted it too long. The lab, timed only at the end (1781317), gives 1.055
against 1.077 and 1.080, which misses the target of 1.07. Bergen's first chunk starts 1 to 1.5 s later, which is most of
the difference. The likely cure would be one swarm for each rail, on its own stripe of the file. The chunks that
the other gateways keep are also let go when the leader dies; the cache has most of them.

## Striping the model

A leader sent the model once to its hosts and more than once to other sites, all through one interface.

| option | why, or why not |
| --- | --- |
| one swarm for each rail | Not built. Sites must agree on the stripes, every gateway must know the job, and each swarm needs its own recovery. |
| other gateways as plain lanes | Every copy would still leave the leader. |
| **one swarm, whose leader orders other gateways to send the pieces that they have** | Chosen. The swarm already asks again for whatever is lost, so a gateway that fails is simply dropped. |

A piece keeps to the rail on which it came. At the origin the other gateways read their pieces from the export if they see it, and check them
against the leader's checksum; otherwise the leader hands each piece over once. The leader still receives the whole file and feeds the hosts.

**What went wrong.** At first every site striped. In a fault test, two pairs of gateways then had pieces to send on links that
had fallen to 1 Mb/s, and the replicas had no leader for 30 s. The likely cause is that each pair has a least window and pace of its own, which
together fill such a link. A site now stripes only if its links could outrun half of one gateway. Those floors have since been divided among the pairs, and
[they were half of the cause](thin-links-and-several-pairs.md).

**No gain where one host holds the model.** On separate machines the sites had it 0.1 to 0.6 s after the leader had read it, striped or not, but for luanda and once halifax. That read
took 1.6 s, and 1.6 to 2.1 s when striped, since it competes with the first chunks for the host's interface. It now uses twelve connections in place of four; one run
each gave 1.63 s against 1.83.

## Details, as of release 0.5

### Every gateway carries bulk

A **rail** joins the first gateway of every site, another the second, and so on; a site with fewer
gateways serves several rails with one. A stream keeps to its rail, relays included. The leader gives each
chunk and each partial to the rail with the fewest under way, so gateways carry in proportion to what they
can. When one is lost, the next takes over its rail, and only its own chunks are fetched again.

Each gateway measures what its machine can move, and the plan takes their sum as a limit on the site.
A job's file is striped too, between sites whose links could outrun one gateway. The leader decides which block to ask for on
which rail. Another gateway keeps the blocks that pass through it, and gets from the leader any other that it is asked for.
MPI messages are not striped: they take the leader's rail.

Where the links into a site are close to full, the host that reads a chunk compresses it, if a sample shows that it
shrinks and a core is free. The site reports by how much, and the plan counts the smaller size.
