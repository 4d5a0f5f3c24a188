# Ranks' bulk on every gateway, and what a gateway's death still costs

All of an MPI job's bytes passed through one gateway of each site. With four gateways of 500 Mb/s, a broadcast of 100 MB took 2.0 s, where the bound is 0.4 s.

**Neither design on this page is in the product.** Striping is built, with its tests and documents, in commit a0b9c6f2, which is only in the history, but its lab test fails on a busy machine.

## Where to stripe

| option | why, or why not |
| --- | --- |
| In the site proxy | Its own cable would still carry every byte in and out. |
| In the collectives, with a leader for each rail | It would miss the vendor's own sends, and every algorithm would have to know of it. |
| A site proxy on every gateway | Each would need the gang's launch and the folder's clock, and a standby's death would halt the job, which today it does not. |
| **Between the two rank launchers, for each tunnel** | Built. It serves all traffic alike, and the other gateways only copy bytes. |

The tunnel's channel stays as its main line. While a mebibyte waits for it, the sender opens a siding through each other pair of gateways, and whichever line is free takes the next block, so a slow gateway takes fewer.

- **The folder's clock** rides on the main line. So a block is given to its rank only once the main line has said that it was read, which costs a header of a dozen bytes.
- **A siding is never needed.** Its blocks are kept until the far rank has taken them. If it breaks, or a block that is due has not come for 2 s, they go again on other lines, and the receiver drops duplicates by offset.
- **The receiver reports what it lacks.** A timer at the sender cannot tell a stalled gateway from a rank that is computing and reads nothing.
- **It is used by the rule for models:** only where a site's links could take more than half of what one gateway moves. That is judged as the job starts. Other tunnels are plain copies, as before, since a receiver must otherwise hold a window for each.

## Figures

**The gain in time has not been measured.** With four gateways of 500 Mb/s at a load of 400, a send of 20 MB took 1.7 to 4.4 s before and 1.4 to 2.2 s after, which measures the machine.
Its lab test has three gateways of 30 Mb/s a site. Each must take over a tenth of a broadcast of 20 MB, and a message must arrive whole, with no restart, although one standby dies and another freezes in its midst.
It passed seven times, and failed twice at a load of 400. In the first failure the three gateways had received 31.0, 2.9 and 1.4 MB. Its unit tests have not been run.

The likely cause, **not confirmed:** a block waits for over 2 s in a slow siding's buffers, the siding is taken for stalled, and it then rests for 10 s, which is longer than the broadcast.
The next step is to dial again at once after a stall, since a frozen gateway does not answer a new call, and to rest only after a failed call.
To measure it, start two sites with a link of 10 Gb/s and `--gateways 4 --gateway-mbit 500`, and broadcast 100 MB once `gridspan links` names the gateways' rates.

## What stands between this and the bound

A site's bytes for a collective still pass through one rank and the one thread of its node, and each is copied twice more there. A job that starts before the gateways have measured themselves is not striped, and a gateway that comes later is not used.

## A gateway's death: not built

The death of the gang's own gateway still restarts the job. Its site proxy holds, in memory only: the open fences; the mirror, the unconfirmed tickets and who may map what; at the first site the sequencer's locks, joins and arming; the cuts' meetings; the spool of what ranks have printed and how much input rank 0 has had; and the packs of a checkpoint that is being saved. That is about 3,900 lines of tasks that wait on streams.

| option | cost |
| --- | --- |
| Copy that state to a standby | Every change to the folder would wait for two gateways, and each of those tasks would have to become a state machine that can be resumed. |
| Rebuild it from the nodes and the other sites | Each kind of state needs its own recovery, and the sequencer's is the only copy of the locks' order. |
| **Move the site proxy to the node of the site's first rank** | That node's death halts the job anyway, so nothing need be copied or rebuilt, and a change is as safe as its ranks. Gateways would only carry bytes. |

The third is the plan. It needs:

1. Streams between site proxies that outlast a gateway. The striped tunnel is most of that: let it do without a main line, and carry its status on any line.
2. The proxy's `Services` as calls on any gateway of the site. `Base` and saving already retry.
3. A part that names a node and an epoch in place of a gateway. The site's leader passes directives and reports on, and a new leader learns its gangs from the nodes, where today they leave their slots.
4. The lease moved to that node, and a console that finds the proxy through any gateway.
5. Another way to force a restart in the many tests that kill a leader for it, and the same change in the simulator's gateways.

The price is that one node's cable would carry its site's small messages and its folder's traffic, and that node would hold the mirror, which can take a gigabyte.
