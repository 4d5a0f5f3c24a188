# A view for kernels

## The problem

Each site needs its own copy of all that kernels read. A tracer notes every path, and [a register](one-register-of-reads.md) compares the sites.
That cannot be completed, and an open of sent software took 16 times a direct one. If kernels saw one copy, sites could not differ.
[The ranks' mount](a-trial-of-the-mount.md) took 160 times. The bar for a new server was 8 times for 10,000 cached opens, and 3 times for sent software.

**It takes 2.0 and 1.6 times, so the view is built.** It began behind `--view`, and the last section says what stood between that and [the default](the-view-by-default.md).

## Measurements

`scripts/measure-view`, with release programs on an idle machine of 32 cores. Microseconds a call from Python, over 10,000 files: the median and range of three runs, each the median of five passes after the first.

| | open and close | over direct | `stat` | an absent name | open, read, close |
| --- | --- | --- | --- | --- | --- |
| direct | 3.9 (3.9–4.1) | | 3.0 | 1.9 | 5.1 |
| sent software, traced, 7c116ad8 | 62 (61–70) | 16 | 90 | 98 | 69 |
| the same, each path followed once | 30 (28–32) | 7.6 | 28 | 26 | 28 |
| sent software under `--view` | 6.2 (6.1–6.2) | **1.6** | 2.9 | 3.5 | 7.8 |
| an export through the view | 7.7 (7.7–7.9) | **2.0** | 3.3 | 3.1 | 9.2 |
| the same, 150 ms away | 7.6 (7.4–7.7) | 1.9 | 3.3 | 2.5 | |

- The first pass costs 130 µs a name at the origin and 170 far away, with the folder's one listing. An absent name costs 100 µs once in each sandbox.
- A small file's first read costs 0.8 to 0.9 ms at the origin, and a round trip elsewhere.
- A file of 256 MiB came at 51 MB/s over 1 Gb/s and 150 ms, and then at 4.7 to 6.1 GB/s. Reading ahead only within an extent of 16 MiB gave 23 MB/s (one run, on a busy machine).
- Nothing was measured with more than one node.

The gain has three sources, which were not timed apart. Answering `open` with `ENOSYS` once keeps all later opens in Linux. Names and absent names are kept for good.
And a read-only mount with `default_permissions` asks neither about `access` nor for a time of access after a read.

## Sent software cannot be spared the tracer

The first plan was to leave only the job's own files untraced. A seccomp filter cannot see a path, so it passes every `open` to the node or none.
The trace did follow each path in sent software part by part at every call, as if a kernel could redirect it. Following it once halved the cost. A traced open of an export took 28 µs too (busy machine), so the rest is probably the two switches between processes.
So the bar for software can only be met by a job that is not traced at all, and that needs the view.

## Where pins live

| option | verdict |
| --- | --- |
| The log has each listing before any kernel sees it | No conflict could arise. But each folder would cost a write to a majority, in series, and listings have up to 15 MB. |
| Pin whole listings, by digest | A log that grows in the user's folder would make two sites' listings differ, and would end all reuse. |
| Enter served paths in the register, beside traced ones | Both sides would have to compute the same states, with the tracer's aliases and its guesses about dates. |
| **Caches keep whole listings, and the log pins what was served from them** | Chosen. The others were rejected by reasoning. |

A node pins each answer before it gives it: a name or its absence, a folder's names, or 16 MiB of a file. No output counts before the log has its node's pins, and a second version of one fails the job.
The same cache runs on the node, at the site's leader and at the origin, so all sites normally get the listing that the first has found. None of them need be durable: after a restart, only a pin that really differs fails the job.
A read that cannot be served fails the job through the log, since a script may ignore the error, and `--skip-failed` must not hide it.

- **Reuse.** The origin serves every pin again, hashing the extents anew. A pin covers a file's stamp, so a `touch` has all computed again. That is the price of never mixing two extents of one file.
- **Warm kernels.** Their mounts wait between two jobs, with all that Linux has cached. The next job confirms their pins and makes them its own. With no pins that asks nobody anything.
- **Rules.** Caches would go on answering a user who has been shut out, so each site asks the origin every five seconds about the folders that it has listed, and fails the job.

## Wrong guesses

- The origin was first taken to be the owner's site. A visitor submits at another, and would have been served a namesake at home. The job now names the site.
- The node sorts folders' names for kernels, by reading the folder itself. On its own mount it could then not be killed while the origin is away. A view's names are sorted already, so it leaves those alone.
- Linux cannot kill a process whose FUSE request has been read and not answered. So a sandbox's end also ends its waiting requests.

## What stands between this and the default

1. **`readable` folders are not served.** Only nodes know them, and the origin answers only for exports. They are hidden under `--view`, so most jobs of `tests/jobs/{reads,versions,prefixes}.rs` would fail.
2. **`writable` folders and the network are not seen** without a tracer. A node that has either never reuses work or keeps a kernel warm, and every lab has one. Show them only to jobs that ask for them, or serve them through a mount that notes reads.
3. **Cold software is slow.** Files come one round trip at a time, and caches last for one job. It needs a remembered list, and the site's cache of blocks that ranks use.
4. **The site's leader carries every block to every node,** and each sandbox has its own pages. It needs the tree of nodes, and one mount for a host. Try 1,000 nodes after that.
5. **Refused so far:** `--nodes`, root file systems and images, kernels' checkpoints (a chunk's pins must be saved with them), and an export that would cover the node's own folders.
6. **Others use the tracer:** ranks, `run --local`, `$GRIDSPAN_CACHE` across jobs, and the judging of `SIGKILL`. The programs that a command names still go through the register and the closing check.

A folder's date is served but not pinned, since it moves with every file that is made there. It can differ between sites after the origin's gateway has restarted, and reuse does not notice it.
