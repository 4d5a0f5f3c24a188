# Computing only what has changed

## The problem

Replacing 4 of 200 shots computed all 200 again, and `rework`'s second night took as long as its first: 1,330 s, where 120 s is possible.

## Whose mechanism

| option | why not |
| --- | --- |
| subtract the old shots and add the new | floating-point sums would differ from a fresh run's, and `max` has no inverse |
| a store of partials named by a hash of their inputs, at every site | a second store, with its own eviction, scrubbing and export rules, and a question to every site before each job |
| **inherit, as a resumed job does** | chosen |

A resumed job already takes over a list of an earlier job's partials, which the replicas check and announce. What is missing is computed. So a job in a
series is a resumption whose list the client has worked out, and a lost or damaged partial costs only time with no new code.

One thing had to change. A resumed job waited for all its inherited partials before any site got work. With gigabytes to check, that was most of the second night.
Now only the inherited chunks are held back.

## Knowing what is the same

The log keeps two keys for each of at most 512 blocks of chunks. One stands for all that the kernels saw but their input. The other stands for where the
input lay, and its stamp. If only the second differs, the chunks are hashed where they lie and compared with the digest that each partial already has.
So a file that was appended to or copied is read once, and an untouched one not at all.

A box's key is the sum of the hashes of the small tiles that it touches. These are finer than the tiles that travel: a model of 290 kB travels in four,
so any edit would have changed a quarter of its shots or more.

A job may be offered the last result's partials and those of later jobs that failed. The first version chose the largest offer before hashing, and so
preferred an old result of which every shot had changed to a failed job that lacked one. It now chooses afterwards.

Kernels in a series are not told the number of chunks. Otherwise appending one shot would change what every kernel saw.

Nobody records which node computed what. So the list of revoked hosts is part of every key, and a revocation costs one fresh run.

## How large a partial may grow

A partial is reused whole or not at all. Small ones save computing, but each crosses the links and lies on the replicas.

| option | why not |
| --- | --- |
| keep every chunk's output | `rework` has 100,000 outputs of 20 MB |
| a fixed number of blocks | too many bytes for dense outputs, and needlessly coarse for small ones |
| **grow until the job's partials fit an allowance** | chosen: a fiftieth of the survey, two results or 128 MB |

The rule needs only the size of the parts at hand, so nodes and site leaders apply it alone. The replicas combine nothing of such a job until they make its result.

## What it gave

| | first run | after the edit | computed again |
| --- | ---: | ---: | ---: |
| `rework`, simulated at full size (perfect 120 s, target 160 s) | 1,372 s | 131 s | 6,400 of 100,000 |
| `rework` at shrink 200, real processes on a loaded machine | 28.1 s | 7.9 s | 30 of 500 |
| the Devito example on six one-slot sites, on a loaded machine | 114 s | 45 s | 10 of 48 |

The Devito image had the bits of a fresh run, which took 132 s. The price is in the first run, which uploads 10.8 GB of partials for a 2 GB image.

## Details, as of release 0.5

### Why a few more chunks may be computed

- The replicas keep sums of neighbouring chunks, and one changed chunk costs its whole sum. A job of up to 512 chunks with small outputs keeps each chunk apart.
  Larger jobs keep about a fiftieth of the survey's bytes, or two results, or 128 MB, whichever is most. If every chunk writes the whole of a large image, that leaves only a few sums: use `--windows`.
- Only the latest job of a series that has a result is kept, with those that failed after it, and only for your latest eight series. `gridspan remove` drops what its job has kept.
- What is damaged, or dropped by a replica that is short of room, is computed again.
- Nothing is kept if an [export's rules](../docs/guide/your-nodes.md#limit-who-may-read-a-survey) say `keep = false`, and nothing is reused from before a host was revoked.
