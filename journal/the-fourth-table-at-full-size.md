# The fourth table at full size

**The questions.** Does the league, with boxes, finish on 12,000 nodes, and what binds it? Does remembering each file's hosts mend `quick`? Does keeping results off the survey's links mend `offsets`, and what does a lost site cost now?
One machine cannot hold these nodes, and thinning hides what grows with their number.

Each figure is one run. The kernel is paced, the tunnels run on the machines' own cores, and a tenth of the gateways' time was stolen. The six sites are shaped as in [the third table](the-third-table-at-full-size.md), **but on other machines**, which alone has moved figures by more than the differences below. They ran a373df61.

## The league ran out of memory

d8465afa ran `league --scale 50 --shrink 4` on 144 machines with 528 cores: 12,000 nodes, 800,000 chunks with boxes, and a floor of 627 s. It was given up after five minutes.

- First chunks started at 15 / 21 / 25 s (half, 90%, the last of 100 machines). Up to 180 s, slots computed 61% of the time, and 14% of the chunks were done.
- **Each node held 90 MB, so machines with 120 to 135 nodes ran out,** and 2,700 nodes stopped answering. The largest part was 38 MB for all the chunks' boxes, which every node parsed.
- A node now keeps the place and the digest of each page of 256 lines, and reads one page for each chunk. To send a box with its chunk would be neater, but the site's state machine has no boxes. A packed copy would still have every node parse them all.
- **A wrong guess:** `top` showed each hub's main thread at a whole core. That line has the whole process's time, which is also why a profile of that thread was empty. The third table's figures for "the main thread" are suspect for the same reason.

## `offsets`: 1.23 floors, where it took 1.26 to 1.35

| | |
| --- | --- |
| **saved after; over the limit of 213 s** | 263; **1.23** |
| the first chunk starts: half, 90%, the last of 60 machines | 4.7 / 10.7 / 12.0 |
| the last chunk ends | 237 / 239 / 240 |
| **then the save takes** | 23 |
| slots up to the 90%: computing; the last chunks; links into luanda; out of bergen | 86%; 5.8%; 4.0%; 1.7% |
| saved at half of the time; at nine tenths | 34%, with 52% computed; 81% |
| GB that store hosts wrote, for a result of 16 | 92 |

[Keeping results off the survey's links](a-guard-on-the-way-back.md) ends the chunks 14 to 38 s sooner than the third table's builds did. The save now binds: it took 10 to 20 s there. The last machines got chunks of the usual length, which is 20 s.

The user's disk was too full for this result, so it was checked by its digest, which is that of the next run.

### With oslo lost at 150 s

All of oslo's programs were killed, on 16 machines. It had 6,092 chunks at 146 s, so about 6,260 at the kill, and 5,120 of those counted in the end. **So about 18% of its finished chunks were computed again,** where a third is allowed.
The last chunks ended at 289 / 291 / 293 s, and the result was saved after 352 s and was right in every cell. **That save took 59 s,** with a quarter of the chunks still unsaved in its last seconds. Why was not traced.

## `quick`: 1.40 floors, where it took 1.49

| | |
| --- | --- |
| **saved after; over the limit of 490 s** | 687; **1.40** |
| the first chunk starts | 23 / 57 / 61 |
| the last chunk ends | 679 / 682 / 682 |
| then the save takes | 4.6 |
| bergen's chunks a second, of a possible 131; the share of the time in which its kernels ran | 83; 62% |
| slots up to the 90%: computing; waiting for links; loading chunks | 16%; 79%; 4.7% |

The result was right in every cell. Two replicas were still copying the 16 GB of `offsets` as it began.
Remembering each file's hosts took bergen from 69 chunks a second to 83, but 0.6 did 88. **So the search was only part of it.** Loading takes 4.7% of all slots' time, which would be 28% of bergen's if it is all there: a node fetches nothing while its kernel runs.
Loading ahead is built, and is only in the history (b9541657). It is the next thing to try.

## `inversion`: later steps take 1.58 to 1.66 floors, where they took 1.48 to 1.60

| seconds; the limit is 50 | step 1 | step 2 | step 3 |
| --- | --- | --- | --- |
| **saved after; over the limit** | 119; 2.38 | 83.0; **1.66** | 82.3; **1.65** |
| the first chunk starts | 5.2 / 7.5 / 8.5 | 6.1 / 7.4 / 10.3 | 3.3 / 4.9 / 5.6 |
| the last chunk ends | 98 / 101 / 105 | 70 / 71 / 73 | 67 / 68 / 69 |
| **then the save takes** | 13.5 | 9.1 | 12.5 |
| slots up to the 90%: computing; loading; waiting for input or links | 49%; 13%; 35% | 70%; 9%; 15% | 74%; 9%; 10% |
| cores that nodes' daemons took | 40 | 43 | 43 |

Step 4 took 79.1 s, or 1.58 floors: its last chunks ended at 65 / 67 / 73 s, and its save took 5.7. All four results were right.

**The chunks end as they did, and the save has gone from 4 s to 6, 9 and 12.** `offsets`' save has doubled too. Two changes touch it: heavy partials now stay at their own site's replica, and tiles are made while partials arrive. Neither has been tried alone at this size, nor the old build on these machines.
Staging took one minute, where it took five to seven. But the caches were full of the other two surveys, and step 1 still read 42 GB at bergen, so that stage cannot have placed all of it.

## The league computes everything, and then does not save

1608871f, with the boxes' fix, ran the same league on a new set of 144 machines. **It was given up at 1,020 s, or 1.63 floors, with all of its chunks computed and 96% saved.** So no result was checked.

| | |
| --- | --- |
| the first chunk starts: half, 90%, the last of 100 machines | 18 / 22 / 26 s |
| the last chunk ends | 753 / 884 / 903 s |
| computed at 200, 400, 600 and 710 s | 24%, 55%, 87%, **99.5%** |
| saved at 710, 807, 912 and 1,017 s | 82%, 94.6%, 95.8%, **95.9%** |
| slots up to the 90%: computing; the last chunks; waiting for input; loading | 73%; 21%; 2.0%; 0.8% |
| kernels' time in vain | 3% at the worst site. houston ran 1.04 kernels a chunk, where 0.6 ran 2.3 |
| cores: 24 gateways; 12,000 nodes' daemons | 15; 64 |
| **GB of partials that left the sites; that log hosts and store hosts wrote,** for a result of 0.4 | **69; 67 and 27** |
| GB of partials that nodes sent; of probes that gateways sent | 2,790; 34 |

**Feeding is no longer the limit:** 99.5% was computed by 1.13 floors, and no site collapsed. The end is.

- **The last half percent took 190 s.** The last chunks took three times as long as most, as those of the hot stretch do. They began late, or were begun again: a few machines of delft and santos stopped answering for a while.
- **Then the save stood still.** In its last minutes, gateways logged uploads of partials of one to 2,048 chunks, each of 4 to 9 MB, that timed out at a replica and were sent to another. Two took 118 and 134 s. The leading replica took 1.5 cores, and its loop held up the log for a tenth of a second again and again.
- A partial of one chunk is as large as one of 128, so each fragment costs a whole box on links that are 50 times slower. This looks like the third table's stall at 92%: fragments leave, the uploads time out, and their retries take the room of the rest. That is a reading of the logs, and is not traced.
- **What to try:** find why 69 GB leave the sites; let an upload wait its turn at a replica without a deadline, as the rule for overload demands; and keep bulk off the log hosts, which took 54 GB in beside idle store hosts.

The three clusters took about 445 core-hours. `night`, `racetrack` and `league-gathers` were not run.
