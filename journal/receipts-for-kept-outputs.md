# Chains, intermediate jobs and stages are one mechanism

**The problem.** A night is a filter, a sort, a migration and a stack. Each step went to every replica, then to the client, then out again. And every job needed the site that exports its
survey, even with all its chunks cached.

## What a kept job saves

The outputs of an `--intermediate` job must stay at their sites, and yet each chunk must count once, although two attempts of a kernel may differ.

| option | why not |
| --- | --- |
| Leave the leaves on the nodes, and end the job from the sites' reports | It needs a second way for a job to end, with its own proof of exactly-once. Nodes are also the hosts that go most often |
| Run both kernels in one job, one after the other | Nothing is stored, but a second reader computes all again, and may see other bytes |
| **Put a receipt in the output's place** | chosen |

The node hands its output to the site's cache, and the leaf becomes about 50 bytes: the chunk's number, a digest, a length and a site. The job is an ordinary `concat` of those.
Its tree picks one attempt of each chunk, and its saved result is the log of digests. The scheduler, the reducers and the planner know nothing of it.

A named stage is the same job with `cat` as its kernel, whose gateway also sends each output to the other holders. That gave it `status`, `resume`, `remove` and retries by id at no cost.
Saving a stage on the replicas was the alternative. It would have put every survey on a majority of the result stores, and `--copies` would have meant nothing.

Holders were first chosen by their slots. On the brief's six sites that picked luanda, which lies behind the thinnest links, so they are now chosen by their links.

## Who divides an input that does not exist yet

The client cannot, since `submit` must return. So the catalog keeps the job as a queued row, and tells it what the earlier job has made in the very entry that ends that job.
A first design looked that job up later, which would have let a `--keep` or a `remove` come between. The leading replica then has a holder scan the headers, and commits the description.
A job can name only jobs that exist, by their submissions, so the only possible cycle is a job that names itself.

## Losses

A reader asks only for the digests with which it was described, so it cannot mix two versions. After 15 s without an output it has the log reopen the earlier job.
The first version ran all of that job again. It now runs on the subset of the lost site's chunks, and later receipts replace earlier ones. If all digests are as before, the reader
goes on where it was. Otherwise it starts again. A stage is never computed again: its files may have changed, and a failed attempt would destroy a stage whose holders were only away.

## Sorting

`--regroup` could merge at each node of the combine tree, or send each trace to a site that owns its key. The first rewrites every trace once a level. The second needs a sample of the keys before
anything moves, and a shuffle of its own, and the sorted result must reach a majority of the replicas in any case. So traces travel exactly as for `concat`, with 8 bytes and 8 a key word in front of each,
and each reducer runs one external merge sort as it writes the result. Uneven keys cost nothing. The price is that the sort begins only when the last chunk is in, and that a result must fit three times on a replica's disk.

## Not done

A sum and a `concat` in one job. A partial is either cells or bytes, and tiles assume that a result's length is known. Two jobs on one intermediate job do the same.
