# A cache that asks before each use

**The problem.** Every job moved its whole survey again. `remigration` runs one survey six times on nodes so fast
that the links bind: each run took 2.5 times the floor of a run whose survey is already in place. The hard part is
not keeping bytes. It is knowing that they are still the survey's, since a second write through an open mapping
changes neither of a file's times.

## When the survey is hashed

| | how | what it needs |
| --- | --- | --- |
| Use first, check beside the job | The holder keeps a manifest of digests. Sites compute at once, the holder hashes again, and the save waits for the two to agree | A record of which version went into each partial. A way to void a partial, and all its ancestors, on nodes and replicas, although the combine tree rests on a name having one value. A fence for voided partials that arrive late. All of it rebuilt after a leader's death |
| Check each chunk just before it is used | A fetch of a cached chunk sends its digest. The holder hashes that range, and answers with the digest that it has now | One more kind of read |

The first was the plan. Only the second was built, because the first cannot be faster: either way nothing is saved
until every cached chunk has been hashed, so a job takes the longer of its hashing and its computing. The second
hashes in the order of use, a few seconds ahead of the nodes, and its first round trip hides behind the model's
broadcast. It never computes a stale chunk, so there is nothing to undo, the holder keeps no manifest, and the holder
authorises every use of its data.

What it gives up: while the survey's site is cut off, cached chunks wait, where the first design would compute them
and hash afterwards. If that matters, the holder could hash ahead and send digests in batches, with no change to the rest.

A broadcast file is found by its digest, which its origin works out as it reads the file for the broadcast. Waiting
for that digest would delay every new model by a reading of the file. So a site waits only if it has a copy with the
same path and stamp. Otherwise it asks for pieces at once, and changes to its cached copy if the digests turn out equal.

## Who knows where a chunk is

Placing chunks by a hash of their key needs no directory, but every allocation that ends would move the keys. A
standing directory on the leader must be rebuilt and kept in step. Instead the leader asks each cache host when a job
opens, and nothing is kept between jobs. The job's first report waits for the answers, for two seconds at most, since
that report decides the shares. A directory that is wrong costs one failed load: the chunk's host is then asked to
check it, and checks all its other chunks before use for the rest of that job.

## Eviction

Least recently used, chunk by chunk, finds nothing when a survey larger than the cache is read from front to back.
So the unit is the survey, and one in use never evicts itself: twice the cache's size finds half of its chunks.

## A file only for those who use it

The origin used to deal pieces to every site, unasked, when the job opened. Now a site joins a broadcast once it has a
share, and the origin deals only to sites that have spoken. A site with no share is no longer a relay.

## What it costs a cold night

The receiver hashes and writes beside the job, and skips a chunk if its disk is behind. `night` at shrink 40 and thin
10 on 32 idle cores, taking turns:

| | over the floor | oslo's leading gateway, cores |
| --- | --- | --- |
| f72ff58, no cache | 1.087, 1.061, 1.071 | 0.69, 0.64, 0.68 |
| c87911b | 1.072, 1.069, 1.077 | 0.81, 0.83, 0.82 |

## A write in mid-run

Hashing before each use says nothing of a mapped write while a job runs, cached or not: a black-box check got the old
first chunk and the new last one, with exit 0. Hashing everything once more before the save would add a reading of the
whole survey to the end of every night. Instead, listing a file that somebody has open for writing sends its dirty
pages to the disk. The next write to each then faults and moves the file's times, which every read checks. That does
nothing on `tmpfs`, which was [fixed later](a-survey-that-stamps-cannot-watch.md); the tests of stale caches now run there, where stamps stay blind.

## Wrong guesses

- That a chunk is cached once. One that is read ahead through one gateway and then asked for through another was kept by
  both, and a later job might find the copy that had not been replaced. Listing now removes the second.
- That the origin could stay silent towards members that had not spoken, and they towards it. They then reported arrivals
  only in their summaries, and the origin seeded at 40% of its links' rate (fixed in 5890ac7).
- That a cache would pay without the plan knowing of it. In the simulator the old dealing took 2.07, 1.74, 1.42, 1.29
  and 1.19 warm floors for runs two to six, and a staged first run 2.06: it dealt each site chunks that others held.
- That staging needs the sites' speeds, which nobody knows before the first job. Shares by slots give luanda 22% where it
  can compute 13%, but the links are otherwise idle, and move the difference during the run.
- That uploads needed nothing more. The replicas dropped one 15 minutes after it was offered, so the next night's job
  sent the same software to them again. They now keep each user's latest.

## Details, as of release 0.5

### For users

```sh
gridspan stage --input 'bergen:survey/*.sgy' --split segy:fldr   # or: gridspan stage night.toml
gridspan cache                                                   # what each site holds; also --json
gridspan cache --clear                                           # drop what your jobs used last
```

`stage` sends each site its stretch of the survey before the first job, in proportion to its slots, with only
what the links have to spare. `--sites` limits it to those that will compute. It runs for as long as the
command does, and the same command carries on after an interruption. It exits with 5 if the caches have no room
for all of the survey.

With `--name` it makes [a snapshot](../docs/guide/chains.md#named-stages) instead, whose jobs do not need the exporting site.

It does not wait for the whole share of a site behind thin links. The others take the end of that share, up to a tenth
more than their own, and the site fetches it afterwards: those chunks are listed as `to follow`. A job that starts
at once may be up to a tenth slower than one that starts after they have arrived.

**Between jobs the caches warm themselves.** If the links held a job up, each site goes on to fetch the share that it
would have had with faster links, so the next job on that survey is shorter. It uses only what the links have to spare,
and stops while any job is open. `gridspan cache --clear` or a change of the site's leader ends it until the next job.

- A chunk is found again if a job names its file by the same path and splits it in the same way. Other files
  may come and go around it.
- A survey that has been renamed, moved or copied, even to another site, is found by its bytes. It must have as many
  chunks and bytes as before, in the same order, and most of them unchanged. A renamed part of a survey crosses again.
- A broadcast file, a kernel or software is found by its bytes, whatever its name. It goes only to the sites that
  have been given chunks.
- Nothing under 4 KiB is cached.

**The cache never changes an answer.** Before a cached chunk is used, the site that exports it reads and hashes
it again. Only a chunk that differs crosses again. The cached bytes are checked against that hash as they are
read. So a job needs the exporting site to be in reach, and goes no faster than that site can read the survey,
unless the export is immutable.

### For operators

By default each gateway keeps a cache in its data folder, of a tenth of the room that it finds there. To name
other disks, on gateways or on nodes, give `gridspan join` one `--cache DIR[=MIB]` for each, or write in
`gridspan.toml`:

```toml
[[cache]]
folder = "/scratch/gridspan-cache"
quota_mib = 200000
```

`cache = []` turns a host's cache off. A site needs room for its share of a survey, and for the models.

- **Nodes.** A folder on the nodes' local disks spreads the reading over many hosts. It outlasts the allocation, and
  is used again whenever a node runs on that host. Name one outside the node's data folder if Slurm clears that.
  One process has a folder at a time, so a folder on a shared file system belongs on a gateway.
- **Eviction.** The survey or file that was used longest ago goes first, and one that a running job uses never
  makes room for more. So a survey of twice the cache's size finds half of its chunks every time.
- **A full disk.** The cache gives way once less than a twentieth of its disk, or 4 GiB if that is less, is free.
- **Memory.** A host lists at most 256 entries for each MiB of `memory_mib`.
- **Damage.** The folder may be deleted, corrupted or restored from a backup at any time. That costs only time.
- **Clearing.** In a gateway's home, `gridspan cache --clear` empties the site's cache, and with `--export DIR` it
  drops what came from that export at every site. It exits with 5 if a host did not answer. Hosts on which no
  node is running are not reached.

An export's owner has two settings, in the file `gridspan-export.toml` at its root:

| setting | meaning |
| --- | --- |
| `keep = false` | Other sites cache nothing from it |
| `immutable = true` | Its files are never changed in place, so chunks that are cached from now on are trusted by their file's length, inode and times, and are not hashed again. A file that is seen to be open for writing is hashed all the same. A write through a mapping on another host, or one that has been closed since, may change none of those |

`gridspan_imported_bytes_total` and `gridspan_cache_hit_bytes_total`, in a gateway's `/metrics`, show how much
has crossed and how much has not needed to. `gridspan_refetched_bytes_total` counts the chunks that crossed twice in
one job, because a second attempt needed one that the cache had no room for.
