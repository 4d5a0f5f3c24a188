# A search that is told of changes

**The problem.** Since 0.6 a node [searches all that a sandbox shows](searching-all-that-a-sandbox-shows.md) for keys and for closed folders, as each job starts. That took one `stat` for each folder, three times a job.
With 0, 10,000 and 100,000 empty folders in an export, a tiny job took 169, 391 and 2,677 ms on a busy machine. With the search switched off it took 115.

The guard must stay, and must never be out of date: a folder that was closed before a job was submitted is closed to that job.

| option | for and against |
| --- | --- |
| Search in the background, and start jobs with the last result | Free, on any file system. But a folder stays open for as long as a search and its pause take, which is minutes on a large archive. This was the hole that 0.6 closed. |
| Start at once, and hold the output back until a search has ended | A kernel can write to a `writable` folder or the network meanwhile, and a tiny job waits just as long. |
| One node searches for its site, and the others share a result that was begun after they asked | It spares the file server. The job still waits for a whole search, and the nodes must prove that they see the same files with the same rights. Not built. |
| fanotify, with one mark for a whole file system | It needs root. |
| **inotify on each folder, and stamps where that cannot be had** | Linux queues a report before the change's call returns, so reading the queue is as exact as a walk. It hears nothing of what other hosts write. **Chosen.** |

## What inotify does not report

Each of these would have left a closed folder open. `storage/tests/search.rs` tests all but the mounts, and compares a search that remembers with a new one after random changes.

| | what is done |
| --- | --- |
| The queue overflows, or something is mounted | Every stamp is compared once. |
| A folder above the export is replaced | The export's device and inode are compared at each search. |
| A file becomes a secret by its contents | The few files whose names are suspect are read at each search, as before. |
| A folder could not be listed or watched | Its stamp is compared, or it is listed again, at each search. |
| The file system is not one of seven that are known to be local | The same. |

A tree of up to 256 folders is not watched, since an account has few inotify instances, and many nodes may share one. A tree takes at most half of the account's watches, and gives all back if they run out.

## Measured

A job of eight tiny chunks from the command line, at one site, on a quiet machine of 32 cores with the export in memory. Old and new alternated three times. Each figure is the median of seven jobs, in ms.

| folders | 0.6.0 | told of changes |
| --- | --- | --- |
| none | 109; 117; 120 | 102; 113; 109 |
| 100,000 | 2,440; 2,284; 2,665 | 153; 144; 146 |

That is 27 to 50% over a job without folders, and the goal was 20%. A search itself now takes 60 µs. The rest was a surprise: a node forks for each sandbox, and copying the page tables of what it knew of the folders was 27% of its time.
Each path is now kept once, which took that memory from 67 MB to 32. The job has not been timed since. Sandboxes that outlast their jobs, or that a small process forks, would remove the cost.

The three searches of a job are now one, which is all that a network's file system gains. There the cost is still a `stat` for each folder, on each node, for each job. No design can be both current and free there, unless folders are closed by a command that tells the nodes.
The node's log says so once, and names `unsearched`.
