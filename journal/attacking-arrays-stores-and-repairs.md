# An independent test of arrays, object stores and repairs

The tester wrote none of the code. [The test before it](attacking-tiles-chains-and-leases.md) had found nothing by random faults, so this one mostly asked whether each new path keeps the guards of an old one.
It ran real daemons at three sites on one machine, in the lab or on loopback, built at `opt-level` 1, under a load of up to 240 on 32 cores. No result was over 80 MB. The store was SeaweedFS on loopback.

## What it found

All but the last gave a wrong answer with exit 0 under default settings. Each had a script, with a control.

| find | how it was found | the fix was tried again with |
| --- | --- | --- |
| A Zarr block at the array's edge skipped its checksum and its check of size | One odd fill value showed that edges were decoded by another path | shards, and short and long blocks |
| The filter `fixedscaleoffset` was decoded wrongly, where the reference promised a refusal | 6 of 700 random arrays differed from the `zarr` package | 900 more, with records, texts and dates |
| Of two copies of an array on a site's disks, the half-copied one was read | The guard for plain files, tried on arrays | its script |
| A glob in a store matched hidden files, had another order, and took `line[1]` for `line1` | The same tree on a disk and in a store | eleven globs, with and without `--local` |
| `--local` counted a `job:` that was named twice, twice | The consortium's refusals, tried locally | its script |
| Lost outputs were computed again by an upgraded program, beside the old ones | Changing each thing that a job depends on, then emptying a site | a table, a link, a new file, a listing, `--site-builds`, a dead scheduler and a second loss |
| The same from a changed input whose times show nothing | The same test, with the lab on `tmpfs` | not tried again |
| A store through a mapping during a job went unseen in a table, and in a Zarr block | Four kinds of file, by `write` and by mapping, under saved, kept and unsaved jobs | ext4, an export, `tmpfs` and an overlay |
| That fix missed an overlay whose upper layer is `tmpfs` | Trying it again | saved, kept and unsaved jobs |
| A stage that had lost one of two copies refused `--local` | By chance, on a lab that an earlier test had damaged | each holder emptied in turn, with the survey gone |

## What held

| promise | what was done |
| --- | --- |
| Tiles, store hosts and fetches | 69 results of 72 to 77 MB, spread because the replicas had 500 MB. Store hosts were killed, paused, emptied, rotted or cut short. After one more loss, each was fetched by a range, by a killed and repeated fetch, and by a later job |
| Chains and sorts | 15 rounds of three faults. The filter and sort were right in all. A diamond on a kernel that never repeats was right in 9, and in 6 failed and said that it had two versions |
| `--regroup` | 40 sorts against Python's, here and under `--local`: both formats and byte orders, keys of 1 to 8 bytes, extreme values |
| An earlier job or stage that is removed and made again | Under a running reader, a resumed one, a retry and a series: the old bytes, the new where they were asked for, or a refusal |
| Stages | Nine splits gave `--local`'s chunks and variables. A stage outlasted `cache --clear` and a survey larger than the cache |
| `save=False` | 13 shapes of job had `--local`'s bits. `verify`, `check`, `expect_chunks` and the guard of inputs still applied |
| Warm kernels | 28 ways to change what a kernel had read and kept, between two jobs, with and without a lease. In up to five a run the kernel was not warm, which proves nothing |
| Warm kernels that share their checks | Eight of those ways, on a lease of eight slots. Two runs of all 28 ran out of time, at about 6 s a case |
| Sorts that merge in the tree, and a named `concat` | Before they were merged: 80 random jobs of each against Python, and 7 of each on store hosts, most under faults. Neither was resumed or previewed |
| A site's policy | Seven in turn under a lease: the most chunks at once was always the cap |
| Objects | Odd letters in keys, replaced objects under a cache and a series, lost objects, and ranged and named outputs of 68 MB |
| Files that people type | 97 respellings of a policy, an export's rules, a bucket and `consortium.toml`: none was misread |

## Wrong guesses, and what is left

- The script for two disks first had two slabs, and held: they were read on different hosts, which failed the job. Its control failed too, and that showed a false failure on equal copies.
- Five of the 900 arrays differ from `zarr`. They are records of version 2 with no fill value, where that package makes up the text `0`. The format leaves such cells undefined.
- A stage still runs at a site after its export's rules have come to forbid that site. The guide exempts copies that a user makes, so this was not counted.
- NFS, results of gigabytes and any store but SeaweedFS were not tried.
