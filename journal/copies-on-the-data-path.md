# Copies on the data path

**The problem.** [Fast links](fast-links.md) left a node's load dearer than before, with `rep movsb` as the suspect. [Huge pages](huge-pages-for-outputs.md) left most of a node's cost for outputs unexplained.
Both now have a cause. **The rates on those pages were not measured again, so their goals still count as missed.**
All figures here are from an AMD Zen 4 at loads of 40 to 230 on 32 cores. Builds that are compared ran at the same time.

## A slow case of `rep movsb`

Copying 4 KiB that are in the cache, in core-seconds a GB, by how much further into its page the target lies than the source:

| bytes | 0 | 5 | 16 | 22 | 64 | 2,048 |
| --- | --- | --- | --- | --- | --- | --- |
| glibc 2.36 | 0.018 | **0.870** | 0.047 | 0.055 | 0.073 | 0.020 |
| with `rep movsb` turned off | 0.018 | 0.023 | 0.020 | 0.021 | 0.015 | 0.014 |

That looks rare, but a node met it all the time. The likely reason is that a thread's heap puts a step just behind a TLS record of 16 KiB, which is then freed and used again for every record.

| option | the node's core-seconds a GB of input, three jobs of 1 GB | beside it, unchanged | `memmove`'s share |
| --- | --- | --- | --- |
| Turn the instruction off with `GLIBC_TUNABLES` | 2.50, 2.00, 2.46 | 3.03, 2.64, 3.36 | 8%, from 24% |
| **Copy each record out in pieces of 2 KiB** (`dialled.rs`) | 2.21, 2.34, 2.63 | 2.59, 2.62, 3.12 | 7%, from 26% |

The first needs each daemon to start itself again with that variable, and did nothing for the gateways. The second was kept.
Its build had our own crates at opt-level 1, against a fully optimised one. Its gateways cost 15 to 29% more and its jobs were slower, presumably for that reason, so only the node's column says anything.

## Where a node's time for outputs goes

A profile of 64 dense outputs of 100 MB: clearing new pages 25%, reading the output into the pool 21%, the add 21%, and the search for the largest cell 13%.
The earlier estimate had only the second and the third. The pages are presumably the pool's, which grows while combines lag and is given back after each job.

The search was slow because baseline x86-64 has no maximum of 32-bit integers. By itself, on 256 KiB in the cache, it takes 0.047 core-seconds a GB, and 0.011 with AVX2, which it now uses where it can.
The limit that remains is the design's: an output is read into the pool and added later, on the leader's order. That is one more pass through memory than adding it where it lies.

## A model on its way to the hosts

- A block's steps are read straight into the block. That is one copy less on every host, by reading the code. It was not timed.
- A host's last check of a file, for which its kernels wait, runs on up to eight threads. One read of a GB from `tmpfs` took 0.3 to 0.5 core-seconds. The total work is the same,
  so eight hosts that share eight cores should gain nothing, and a host with its own cores most of that time. It was not timed.

**What failed: huge pages for the host's copy.** `MADV_COLLAPSE` gives them to a file in `/dev/shm` whatever the host's setting. Core-seconds a GB, three runs of 256 MiB each:

| | prepare | write | read twice | free |
| --- | --- | --- | --- | --- |
| small pages | 0 | 0.91 to 1.41 | 0.64 to 0.99 | 0.27 to 0.38 |
| collapsed first | 2.79 to 3.61 | 0.09 to 0.14 | 0.17 to 0.34 | 0.01 |

Preparing also took 9 to 17 s a GB by the clock. It may pay on an idle host, but compute hosts are busy, so it was not built.

**Left as it is.** A node decrypts and encrypts a model on one thread. The origin's gateway hashes it twice, which is about 1% of the work for eight hosts, by arithmetic.

## A wrong assumption

Core-seconds a GB do not carry over from a crowded machine to a quiet one. Here the source gateway took 4.6 to 6.4, where it had taken under 2.

## Allreduce: a guess, not tested

Nothing was changed. The owners' shares are planned for one route between each pair of sites, but values and results may take any. Where a reduction fills every link alike,
each detour takes two links' time for one. The next thing to try is `Route::Direct` for those lanes when the plan leaves no link idle.
