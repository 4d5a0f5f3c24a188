# A fast folder: leases, late syncs and reading ahead in software

**The problem.** Each part of each path cost a trip to the gateway, each MPI-IO write a trip and a new file, and each small file of an environment a trip to the user's site.

`scripts/time-folder-calls`, medians of three, on an idle virtual machine with 32 cores of an AMD EPYC. Four ranks are on four nodes. "Before" is from an earlier measurement with mdtest, on another machine.

| | plain disk | before | now | target |
| --- | ---: | ---: | ---: | ---: |
| creates a second in one folder, 4 ranks; 1 rank | 31,600; 34,100 | 745 | **2,500; 837** | 10,000: missed |
| stats a second, 4 ranks; 1 rank | 1,540,000; 506,000 | 1,000 | **33,400**; 318,000 | 50,000: missed on several nodes |
| a small MPI-IO write, 4 ranks in one file; a file each; 1 rank | 7.9; 3.5; 3.4 µs | 129 to 244 times | **6.2; 16; 13 times** | 5 times: missed |
| `import devito` at luanda, as by default: first job; next | 0.72 s | | 0.74 s; 0.79 s (the whole jobs: 11.1; 3.2 s) | 20 s; 3 s |
| the same with `--software none`, so through the folder | | 166 s; 156 s | 15.0 s; **5.9 and 5.6 s** | the second is missed |
| a job that does nothing: stock; `--in-place`; with the folder | 0.44 s | 1.6 against 0.75 s | **0.69 s**; 0.86 s | 1.05 times: missed |

By default a virtual environment of up to 1 GiB is sent whole. The folder serves larger ones, Conda's, and a job of several programs.
In place, creates, stats and removals ran at 0.81 to 1.04 of the stock launcher's rates, and streams at 0.78 to 1.47. Both use the same file system, and the runs are short.
mdtest and IOR themselves ran only on a crowded machine. mdtest in place matched the stock launcher's creates and made 0.90 of its stats. IOR's data was right, but the stock launcher's own rates differed twofold.

## The roofline

A write on one node is one FUSE request and nothing else, and took **43 µs**. An earlier count of processor time gave 12 µs, so most of that is probably two wake-ups of an idle virtual core.

| call | requests that wait | bound for 4 ranks | measured |
| --- | --- | ---: | ---: |
| write | 1 | 43 µs | 49 to 54 µs |
| `stat` of `a/b/file` | 3 look-ups and the attributes | 23,000 a second | 33,400, since busy cores wake sooner |
| create and close | 3 look-ups, create, flush | 19,000 a second | 2,500 |

So writes and stats are at this design's bound. Creates are not: each has two trips to the gateway, for the missing name and for the file, of about 0.5 ms through four threads.
Even one trip would give 5,000. The target needs a node to create by itself, under a lease on the whole folder. That helps only where each node has its own folder, and mdtest's ranks share one.

## Leases

| option | why not |
| --- | --- |
| let Linux keep names, and invalidate them | it takes the folder's lock, which a rank holds while its own create waits for another node's recall: a deadlock. Argued, not built |
| let Linux keep folders' names for a few milliseconds, and make a rename wait that out | a rename at one site would wait for all others. It is what to try next for stats, in jobs at one site |
| recall across sites | a `close` would cross a link again |
| **the rank launcher keeps them, and the site recalls** | chosen |

A folder's time changes with every create, so a lease on its name would be recalled from all nodes each time. Linux asks for the attributes anyway, so the name is answered with old ones.
By themselves, leases took four ranks' stats from the 1,000 above to 29,000 on a crowded machine, and creates to 2,600.

## MPI-IO

With leases and with small pieces sharing a file, four ranks still took 740 to 810 µs a write on the crowded machine, against 20 to 24 on one node.

| option | why not |
| --- | --- |
| send writes without waiting, and have readers ask the writers | two nodes' writes to the same bytes, with a message between them, arrive in either order |
| a lease for writing | it serves a file for each rank, but HDF5's ranks alternate within one |
| collect writes inside the rank | the only way below 43 µs, but a crash loses them, and every other call on the file must be wrapped |
| **write to the node, and sync before the rank next communicates** | chosen. It needs a wrapper for about 130 more MPI calls |

## Software

The import reads 760 files of 23 MB in 102 folders, and maps 7 libraries. Its trace was replayed against a link of 150 ms, without the libraries and the listings:

| fetched with a missing file | misses | MB | at 50 Mb/s | at 240 Mb/s |
| --- | ---: | ---: | ---: | ---: |
| the rest of its folder | 102 | 26 | 19.5 s | 16.6 s |
| and 1 MB of neighbours | 33 | 43 | 8.6 s | 6.1 s |
| and 2 MB | 23 | 53 | 9.4 s | 4.8 s |
| and 4 MB | 17 | 67 | 11.0 s | 3.9 s |

Only software is listed ahead. Anywhere else it would hide a file that the user adds, or fail a job for one that they change, before the ranks have looked.
The next job needs no record of the last: the site's cache says which files were wanted. To take all of those from the cache ahead of the ranks, too, was tried in 75e628e5 and removed:
side by side on a crowded machine, three imports took 14.8 to 17.4 s against 10.2 to 12.0. The two builds also differed in other changes. What is left is probably the 760 reads from the cache, one after another.

The first try ran `env/bin/python` as a moved copy, without its packages. That was an older fault, where the environment's Python is itself the user's, as under pyenv.

## Starting and ending

After the last rank had ended, `mpirun` took another 0.7 to 0.9 s on the crowded machine. Each of four steps waited for a round of 150 ms, at the gateway or at the scheduler. They now go at once, and it takes 0.3 to 0.4 s there.
The 0.25 s that are left over the stock launcher hold five commits in the log and the saving of what was printed, across links of 18 ms or more. The target allows 22 ms, so it cannot be met while a job's start and its output are on a majority.

## Not done

The gateway's blocks and files are in its one store. A node's pieces and snapshots are not: a piece grows and is overwritten, which the store's blobs cannot be.
The folder's blocks still have their own requests, and not `Get`. This round's work added lines to the MPI code.
