# Keeping finished work when nodes are taken

All figures are simulated, with seed 0.

**The problem.** A combined partial lies on one node until its sibling is done, and may hold a hundred chunks. In `league-spot --shrink 10 --thin 20`
1,203 of 20,000 finished chunks were computed again, and the night took 1.385 floors.

## The options

| | what it costs | verdict |
| --- | --- | --- |
| Send partials to the replicas sooner where nodes die often | Each is 300 MB on the wide area, and splits its block. The night's end already waited 40 s for partials | Not built |
| Keep a partial's parts after combining them | Nothing, but the largest part lies on the node that has the sum, so half is still lost | Not built |
| Copy a waiting partial to a second node of the site | A quarter of a second of a cable, and that node's memory | Built |

A **mirror** needed no new message: it is a combine of one part. When the first node goes, the mirror takes its place.

A leader counts the busy nodes that it loses, and forgets them over an hour. A partial gets a mirror once that rate, times its work, times its wait, exceeds
the time of a copy. A site that has lost nothing assumes one loss a day for each node, so only large partials that wait long are copied there.

| | without mirrors | with them |
| --- | ---: | ---: |
| `wide-aperture --shrink 20 --thin 20`, a fifth of oslo killed every 5 s: chunks computed again | 136 | 14 |
| its time over the floor of the night without faults | 1.213 | 1.150 |
| `league-spot`, together with partials that wait longer for their siblings: chunks computed again | 1,203 | 509 |
| its time over the floor | 1.385 | 1.338 |

The 14 was lucky. After an unrelated change the same night lost 74, presumably since a fifth of the mirrors die with their originals. Some of the 509 are oslo's, which is lost whole.

## Notices

A notice could have carried a time, in a file or an option. But a batch system or a cloud's script can always send a signal, and the time adds little:
it would only let a node start chunks that fit. So SIGUSR1 makes a node tell its leader that it has no time left, and all else follows from the rules for allocations that end.
Such a node's partials used to go to the replicas, which split every block that they were in. They now get mirrors, and go to the replicas only if no nearby holder stays.

## What is missing

- A new leader starts its count from nothing, and discards the mirrors that it finds before it makes them again.
- On real nodes mirrors have been checked for the right sum, and not timed. Their memory is not counted anywhere but on the node.
- Under `--verify` a single output gets no mirror, since the copy would lack its digest.
