# Who has used what

## The problem

Nothing recorded use. `gridspan usage` has to agree with the kernels' own records within 2%, outlive leaders and replicas, and show repeated work apart.

## Where to measure

| | for | against |
| --- | --- | --- |
| The scheduler adds up the busy slots in sites' reports | no new message | it samples, and counts nothing during an election or while a site is cut off |
| A site's leader adds up its attempts | it knows which are second copies | its death loses what it had not reported, and it cannot see another site's copy |
| **Each node times its kernels, and sends numbered batches until the log has them** | nodes outlive leaders, and the number makes a second delivery harmless | the log keeps one number for each daemon |

The first two were rejected on paper. A gateway puts all waiting batches in one entry, and tells each node how long to pause, so that a large site sends
no more than a hundred batches a second. Gateways meter bytes with the same code. The time is taken round the kernel's process, and not round its sandbox,
since a few milliseconds are already 1% of a short chunk.

## What is repeated

Only the log can know that two sites have computed the same chunk, so a batch names the chunks that succeeded, and each job's account keeps their set.
A batch that overlaps the set is repeated in that proportion. This needs a run's outcome, so a chunk is booked when it ends, and a node that dies loses its running chunks' time.
Booking as it goes would save that, but a figure would then move from useful to repeated afterwards, and Prometheus's counters must not fall.

## What was measured

Real daemons on one busy machine, one run each:

| | by the programs' or the links' own records | `usage` |
| --- | --- | --- |
| 40 chunks of half a second, with half a GPU each | 20.15 s | 20.24 s, and 10.12 GPU-seconds |
| 4 ranks of ten seconds, at two sites | 40.06 s | 40.1 s |
| a survey of 100 MB and a model of 20 MB, to two other sites | 165 MB on the links | 140.0 MB |
| one MPI message of 50 MB | 74 MB on the links | 50.0 MB |

The links also carry probes, headers and relayed bytes, which no job is charged for. The test in `operator/usage.rs` holds the time to 2% while two gateways and all three replicas are killed.
The ranks' last second at first arrived after `usage` had answered, because only a divisible job's end cut the node's pause short.

## Real GPUs

No machine with one could be had, so GPU time too has been checked only on declared devices.
