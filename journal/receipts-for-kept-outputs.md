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

Both that and a sum beside a `concat` were [changed later](merging-sorts-and-mixed-results.md).

## Details, as of release 0.5

### Inputs that other jobs have made

A saved result, a stage and an intermediate job's outputs are **held**: Gridspan has them itself, under their digests. A manifest lists them like files, and their chunks travel like any others.
Only the ends differ (`daemon/gateway/held`): the reader chooses among the sites that hold a file, and the holder reads it from a replica or from its cache.

A node hands an output that is to be **kept** to its site's cache, and puts a **receipt** into the combine tree in its place. So such a job saves only a list of digests and sites, with each chunk in it once.

A job whose earlier jobs have not ended is a row in the catalog (`scheduler/catalog/chains.rs`). Once they have, the leading replica has its input divided, and the job joins the queue (`daemon/replica/chains.rs`).

### Outputs that stay where they are made

A saved result goes to a majority of the replicas. For a filtered survey that is more traffic than the migration itself. With `--intermediate`, each output
stays in the cache of the site that made it, and the next job runs there.

- It needs `--reduce concat`, `concat:su` or `concat:segy`. The job ends as `kept`, and has nothing to `fetch`.
- **Each output is a file of its own** to the next job, and chunks do not span files. `--split file` makes one chunk of each. A gather with traces in two outputs is refused.
- The outputs take room in the caches until you `gridspan remove` the job, or its `--keep` time has passed. A chunk fails at a site whose cache is full of kept outputs.
- If a job cannot get an output for 15 seconds, that site's outputs are computed again, so keep their input as it is. If they come out different, the job that needs them
  starts again. If their input has changed, or their job has been removed, it fails.
- No result mixes two versions. A job is refused, or fails, if it reads the new outputs beside something that was made from the old ones.
