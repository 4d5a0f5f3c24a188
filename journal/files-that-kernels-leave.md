# The files that kernels leave ride in a concatenated result

## The problem

A Slurm array's script that writes `results/$ID.out` and prints a line ended as done, with 0 of its 4 files and no warning. The detour was `tar c` in the kernel, `concat`, and `tar -i` afterwards.

## The design

The detour became the feature. After an attempt has counted, its node packs what it printed and its matching files as a piece of a tar archive, with no dates, owners or end marker. That piece is the chunk's output, and the job is a plain `concat`.
So sites, replicas and the scheduler needed nothing for exactly once, backups, `resume`, `--skip-failed`, `--verify` and `--incremental`. One line was added there: a retry ignores which of the user's folders existed, since the first run may have made them.
An array is `--tasks` with `--chunks`, so a task's index is its chunk's number in every message.

The client fetches the archive, unpacks it into a hidden folder, syncs, looks for anything in the way, and only then renames. `O_EXCL` finds a name that comes twice, so no table of names grows, and a second reading names both chunks.

| considered, and not built | why not |
| --- | --- |
| the MPI jobs' shared folder | It needs FUSE on nodes and a log of changes. Tasks share nothing, and a failed attempt's writes would have to be undone. |
| a new kind of output, with names in the combine tree | It would fail a job at the first clash, and not at its fetch. But every holder of partials would carry up to millions of names. The price of the choice: `wait` says 0 for a job whose `fetch` says 1. |
| files beside a sum | A job has one way to combine. The cells could ride in the archive only unsummed, once for each chunk. It is refused. |
| `--array` collects everything by default | The working folder is also the home, and scratch files of one name are common. They would clash after the night's work. |
| packing into the kernel's own standard output | The size must be known before the output is made, or 10 GB of files land in a file in memory. So files are first moved aside and measured. |
| refusing, or overwriting, a file that the user has | A second run with a mended script is the common case, and a script that appends would lose the old lines. Files that differ are moved aside. |

## No output, and files left

Such an attempt now fails, also under `--allow-empty`. To judge the whole job would spare a filter with scratch files, but needs a flag in every partial, as a NaN has, and would speak only after the night.
A task that prints and leaves files looks like a sound kernel with a scratch file, so it gets only a warning. That rides in the job's notes, which may drop it.

## Against `xargs -P`

`scripts/time-array`, on a quiet machine of 32 cores with ext4, release build, three sites of four slots and links of 10 to 100 ms. Each task leaves ten files, and the files were compared. `xargs` has 12 processes, is not pinned, and syncs nothing.

| tasks; each alone; file | runs | `xargs` | `gridspan run` | `--local` | Python |
| --- | --- | --- | --- | --- | --- |
| 1,000; 0.19 s; 1 kB | 1 | 15.4 s | 18.4 s (1.19) | 18.3 s (1.19) | 21.0 s (1.36) |
| 1,000; 15 ms; 1 kB | 3 | 1.20 to 1.31 s | 4.4 to 4.8 s (3.6) | 4.0 to 4.7 s (3.1 to 3.9) | 5.4 to 6.3 s (4.5 to 4.8) |
| 1,000; 15 ms; 20 kB | 1 | 1.45 s | 5.9 s (4.1) | 5.4 s (3.7) | |
| 12; 15 ms; 1 kB | 3 | 0.02 s | 0.26 to 0.51 s | 0.14 to 0.19 s | 1.8 s |

The aim was 1.5. A thousand tasks cost about 3.2 s more whatever their length, so by these two lengths it is met from tasks of about 80 ms on, and **missed for shorter ones.**

Memory, on a busy machine with the `fast` profile, from 1,000 tasks to 10,000 with 100,000 files: the client 35 to 68 MB, a node 41 to 43, a gateway 57 to 67, a replica 59 to 76. Two files of 1.5 GB under `--local` took 31 MB.

## Where the 3 s go

These are from a busy machine and the `fast` profile, so processor times say more than wall times.

- **The sandbox and its tracer.** 300 tasks took 5.1 core-seconds under `xargs`, 9.2 under `--local` with nothing collected, and 9.7 with `--collect`. So a task of four programs pays 14 ms to be watched, in about 160 traced calls, and 1.6 ms to be collected. A third of those calls are `rt_sigaction`, which the watch needs. This is the worst gap, every kernel has it, and it is not mended.
- **Unpacking,** after the last task: 0.9 core-seconds to make 10,000 inodes, and 0.3 to rename them.

The first guess was that unpacking on one thread was to blame. A small C program that writes 10,000 files of 1 kB in one folder said no:

| | seconds |
| --- | --- |
| one thread | 0.43 to 0.53 |
| eight threads, which wait for the folder's lock | 0.41 to 0.42 |
| eight threads, with `O_TMPFILE` and `linkat` | 0.34 to 0.36 |
| one thread and one `syncfs`, at a busier time | 0.9 to 1.4 |
| 32 threads that `fsync` each file, at that time | 5.6 to 5.7 |

So one thread unpacks, and above 64 files one `syncfs` syncs. Threads may pay on NFS or Lustre, which were not tried.

## Later: every kernel is looked at, and modes

Only `--tasks` with `concat` was warned of, and only by the command line, which asked for the job's notes once more. A kernel with an input, a sum, a long-lived kernel and a rank lost files in silence, and Python and C never heard.

Now each attempt's folder is listed, which is three system calls if it has only dot names. The scheduler copies the first such note into the job's progress, whose warning all clients print. The further request and its timeout are gone.
A long-lived kernel that has outputs is looked at after chunks 1, 2, 4 and so on, since thousands of scratch files may stay in its folder. A rank's file only warns, since its node does not know whether the other ranks have an output.
It is still no refusal: the guide has always let a kernel keep scratch files there, and they look the same as results.

An archive now says who may read a file. A node's `umask` would then have changed the result's bytes, so kernels that collect start with 022. The right to write still comes from the user's `umask`.
A file at the top that only its dot keeps from a glob is named as uncollected. Such a folder was not, since that is where libraries keep their caches, [until the well-known ones were listed](bugs/collect-passes-over-hidden-folders-in-silence.partly.md). To collect dot files under `*` would differ from the shell, and make every chunk's `.python_history` clash.
