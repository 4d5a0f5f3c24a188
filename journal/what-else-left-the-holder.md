# What else left the survey's site

**The problem.** In `link-drop` the links out of bergen bind from the first second to the last, so each needless gigabyte on them costs
about 5 s. At full size it simulated at 1,579 s, against a target of 1,570. An earlier page said that only bergen's own early saves were
left to cut. That was a guess, and it was wrong.

**How we knew.** We counted the bytes on bergen's outgoing links by sender and receiver, every hundred seconds.

| in the first 400 s | GB | why |
| --- | ---: | --- |
| from bergen's replica | 1.29 | Bergen's own partials were 0.5. The rest were other sites': halifax and luanda uploaded to the replica with the widest links, which is bergen's, and it had to pass them on. |
| relayed for other sites | 0.57 | Oslo's partials for aberdeen spilled from their 300 Mb/s link onto the 1,000 Mb/s links through bergen. |
| idle, between 400 and 500 s | 1.8 | Only aberdeen's link had room, and aberdeen had read ahead half of its share, which was the limit. |

**What each change gained**, at full size with seed 0, each on top of the one before:

| | makespan, s |
| --- | ---: |
| before | 1,579.0 |
| a site uploads last to a replica whose links are busy | 1,577.7 |
| read ahead three quarters of a share (all of it gives the same) | 1,573.3 |
| a partial takes its direct link if the wider ones start at busy sites | 1,571.4 (seed 1: 1,569.8) |

I expected 17 s from the first. It gave 1.4, since after the drop bergen's replica was no longer the first choice anyway.

**Three quarters was the wrong rule.** It made `few-rounds` 1.5% slower in its later runs (eight seeds: 1.204 to 1.221, and 1.121 to 1.137). With
a few chunks a slot, much of a share still moves. A site now leaves unread half of its last eight rounds, so short jobs are as before.
That gives the same 1,571.4 and 1,569.8. Leaving all eight unread gave the gain back (1,573.8 and 1,573.9).

**The simulator now routes uploads as the daemon does.** It used to give every upload all routes, while the daemon kept large ones on a
wide direct link. With that and the new rule together, the third run of `few-shots` went from 1.46 to 1.49 floors. They were not measured apart.

**What is left.** Bergen's links end about 38 s before the job does, which is one chunk's time. Its own early saves are 2 GB, or about 9 s, and
are what bounds the loss if bergen fails. They stay.

With the later changes to the partials and the scheduler (ad449b72), the two seeds take 1,559.5 and 1,561.3 s, so the target is met.
