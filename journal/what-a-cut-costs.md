# What a cut costs

**The problem.** [On 12,000 nodes](the-fifth-table-at-full-size.md#league-gathers-gives-way) `league-gathers` sent 38 GB of partials before it had saved 39% of a result of 20 GB, and its machines ran out of memory.

All figures but [the last section's](#on-separate-machines) are simulated, with seed 0 unless they say otherwise. The links' fluid was stepped every 50 or 100 ms in place of 5. The commits from "Try switches for the league's gathers" on have that, a switch for each change, and a line for each partial that leaves.

## Where the bytes go

The survey keeps its own order: line after line, in fifty volumes. A box covers 13 lines. So two neighbouring stretches of a line or more share 19 rows of the volume, which is **32 MB, or eight outputs.** Every rule took a cut to cost one output, as it does where a window slides.
Each partial pays that margin once. Aligned blocks of 4,096 chunks would come to about 26 GB.

The run of the table, with `--scale 50 --shrink 4` and unthinned, took 1.436 floors. Its last chunk ended at 1.12, and the save took 200 s.

| why a partial left | partials | GB | part of the chunks |
| --- | ---: | ---: | ---: |
| its sibling was another site's | 694 | 26.2 | 60% |
| an early save | 79 | 7.8 | 26% |
| so that the end would have less to send | 332 | 3.9 | 2% |
| its sibling had left | 816 | 13.6 | 12% |
| all | 1,921 | 51.5 | |

1. **The plan moved 349 blocks,** many of them slivers, since its grain and its budget of moves counted one output for each.
2. **The rule that shortens the end lengthened it.** It sends a partial early if most of it lies beyond what its sibling may overlap, and took that for one output. Sixteen chunks along a line pass that test, and lie wholly within the next line's boxes. About 1,400 partials left in the last round or after it.
3. **Tiles of 73 MB were urgent,** because the job's smallest partial had under 4 MiB. They overtook the last chunks' input.

**The simulator explains only half of the real 38 GB.** With 68% computed it had sent 20 GB and saved 50%. The real run had lost 1,900 nodes by then, and was not traced.
"Saved" trails "computed" by 15 to 20% of the chunks even when no link is short: a site works at up to three places, and each fills a block of thousands of chunks before it leaves.

## What was built

A site leader notes the most that the parts of any combine have shared, and reports it. That is the cost of a cut, in the plan's prices, its budget of moves and the rule for the end.
An output counts as 512 KiB at least here. A second reader found that outputs of 1 kB, scattered over 10 MB, would otherwise have priced a cut at 10,000 delays of a link. No figure on this page has outputs that small.
Along a line it is under one output, so nothing changes there. Jobs that are ordered by place keep their own prices in the plan.

**The unthinned run then took 1.332 floors, with 576 partials of 36.3 GB and a save of 138 s.** That build also had the guard's change below. Nearly all of the gain is at the end: until then it sent and held about as much as before.

Each row includes those above it. The league has a model of 0.5 GB here, which makes it quicker to simulate.

| `--scale 50 --shrink 4 --thin 32` | floors | partials; GB | moves |
| --- | ---: | --- | ---: |
| before | 1.310 | 720; 33.5 | 259 |
| cuts priced by the overlap | 1.277 | 555; 32.5 | 163 |
| **a large tile ranks with chunks** | **1.253** | 549; 32.5 | 157 |
| the guard catches up, which was not kept | 1.256 | 550; 32.5 | 155 |
| the last two without the first | 1.321 | 1,178; 36.2 | 249 |

| `--scale 10 --shrink 20 --thin 24` | floors | partials; GB |
| --- | ---: | --- |
| before | 1.290 | 1,238; 38.9 |
| the overlap in the plan's price and budget | 1.306 | 1,137; 37.4 |
| and in the rule for the end | 1.285 | 493; 32.6 |
| and in the price of a site's last partial | 1.278 | 481; 32.5 |

The same kind of survey on the six sites, as in the simulator's `tests/homes.rs`, went from 1.228 and 1.241 floors to 1.166 and 1.172 in two seeds. Its partials went from 30 GB to 21, and its save from 22 s to 4.5.
With its shots shuffled it took 2.29 before, and 2.15 and 2.32 after. These runs had the guard's change too.

## Not kept

| on the second table's league | |
| --- | --- |
| Early saves 3 or 8 times as far apart | 29 GB for 32.6, but 1.289 and 1.326 floors for 1.285, and nodes held a quarter to a half more. The end then has more to send |
| Twice the price for a move, and early saves 3 times as far apart | 1.336 |
| The guard copies finished tiles once 75% or 90% of the chunks are in | 1.297 and 1.289, for 1.278 |
| The guard copies partials at once from 75% on, and not in the background | 1.272 for 1.278, nothing in the first table, and under 0.01 either way on `offsets`. It is the commit "Let a heavy result's guard catch up before the end" |

## Memory

**My first guess was a backlog of partials that could not leave.** But the simulated nodes held 80 to 110 GB all through the job, while only 1 or 2 GB were on one replica and waited for their second copy. The rest are pieces that wait for their siblings. Holding kernels back would keep those waiting, so that was not built.

A node already spilled to its disk beyond a sixth of its memory. But it took its host's memory for its own, and 130 nodes shared a host. Now it also looks at what the host has free, every 3 s, and takes none of the last sixteenth. Only a unit test shows that by itself. A second reader found a cost: on such a host a chunk goes to the scratch disk too, and fails if that is full.

## What is left

- **1.2 is not reached in the simulator.** Unthinned, the last chunk ends at 1.11 floors. The last partials take 0.095 more, and the last tiles about 0.06.
- The simulated seal takes another 0.066, since it reads the whole result at the scaled hosts' speed. Real replicas check most tiles earlier.
- 40% of the 275 tiles are still open when the last round begins, since each place where a site works holds two or three open.
- The first shares are dealt before any overlap has been seen.
- Nodes hold as much as before, and nothing slows a site's kernels as their disks fill.

## On separate machines

**The question.** Does `league-gathers` now finish on real nodes that share their machines' memory, and how many bytes leave? The simulator explained only half of them, and one machine cannot hold these nodes.

a27ff118 ran it once, with `--scale 50 --shrink 4 --thin 2`: **6,000 nodes on 104 machines,** which is half the nodes of the run that failed, with the same bytes and links. A machine held at most 135 nodes, and bergen's six held 50.
It was saved, and right in every cell. The earlier build was not run at this size, so this does not show which change let it finish, or that one did.

| | |
| --- | --- |
| **saved after; over the limit of 627 s** | 817; **1.30** |
| the first chunk starts: half, 90%, the last of 60 machines | 10 / 15 / 41 s |
| the last chunk ends | 687 / 691 / 692 s |
| **then the save takes** | 124 s |
| slots up to the 90%: computing; the last chunks; waiting for input; loading | 91%; 3.4%; 2.2%; 0.8% |
| attempts beyond one a chunk, of 400,000 | 26 |
| saved when the last chunk ended | about 82% |
| GB of partials that left the sites, for a result of 20 | 37 |
| GB that store hosts wrote | 154 |
| GB of partials that nodes sent each other; wrote to their disks | 1,930; 993 |

The last machines got chunks of the usual length, and 5% of the nodes' time was stolen. The simulator's 1.33 floors, 36 GB and save of 138 s, for all 12,000 nodes, are close to these.

**The save is what stands in the way of 1.2,** which needs 65 s less. The last 18% of the chunks were saved slowly: 8% in 90 s, and the rest at the end, after 30 s in which the count stood still. Which links were full then was not traced.
Nodes wrote half of the partials that they handled to disk. Whether their own limit or their host's free memory made them do so was not recorded.
