# Scratch of ranks that work in place

Under `--in-place` no checkpoint or result holds the user's files. A rank that moves one to `$TMPDIR` has put the only copy in a folder that goes with the job.

The first answer was to tell which files in scratch were the user's. The preloaded library listed each `rename` towards `$TMPDIR`, and the node brought back what was listed.
Scripts then showed three losses: `cp` and `rm`, a file that is unpacked after its move, and `shutil.move` into a folder that it makes. A static program and `/dev/shm` were two more.
The list also caused two bugs of its own: it failed a second move under `umask 222`, and it brought back a sound job's wavefields.

| option | verdict |
| --- | --- |
| More rules in the library | A copy is not a call that can be seen. Each rule so far had a way round it. |
| Put `$TMPDIR` in the user's folder | It outlasts a node's death too. But scratch is then as slow as the shared file system, which is what it exists to avoid, and programs that list their folder find it. |
| Always keep all scratch | No loss, but every sound job that leaves a wavefield copies it to the user's disk. |
| Keep all scratch if any file of the user's has changed | A second run in one folder rewrites its outputs, so this is nearly the same. And it misses a file that arrives while the job runs. |
| **Keep all scratch, unless the job ends well and every file that was there still is** | Chosen. The others were rejected by reasoning, and not built. |

Nothing now asks which file is which, so it does not matter how a file got to scratch. The library's list is deleted. The MPI's own files moved out of `$TMPDIR`, or every cancel would bring back its shared memory.

**What it costs.** A job that fails or is cancelled copies all its scratch to the user's folder, which may be much. Each node lists the user's folders once more at the start, and looks at those files again at a good end if scratch is not empty.

**What is left.** A node that dies takes its scratch with it. A job that ends well is believed about a file that it has overwritten.

**A wrong guess.** The first version asked only whether each path still had some bytes. A second reader found that `mv survey $TMPDIR; filter <$TMPDIR/survey >survey` then lost the original, which 0.6 had kept.
Now the path must lead to the same file, by inode and birth time, or to one of the same length and date, as after a move there and back.

## Files that arrive after the start

The first list was made once, so a shot that arrived later and was moved to `$TMPDIR` was lost at a good end. 0.6 had kept it.

| option | verdict |
| --- | --- |
| Always keep all scratch | Exact, but a sound job would end by copying its wavefields to the user's disk. |
| List the folders again from time to time | A file can come and go between two lists. |
| inotify on each folder | A new folder is unwatched for a moment, so every job that makes one would have to keep its scratch. |
| Know a moved file by a date older than its birth | A guess: `cp` and `rm` leave no such sign. |
| **Linux holds up each `unlink` and `rename` until the node has listed the file** | Chosen. The others were rejected by reasoning. |

The sandbox's filter already passes calls to the node, and a file cannot leave a folder by any other call, whatever the program. A node that lacks the filter keeps all scratch.
The node does not ask whose file it is. So a job that removes a temporary file of its own from the user's folder, or renames one over another, now keeps its scratch too. A rename to a free name within the folders keeps nothing.
Each node knows only its own ranks' removals: a late file that one node copies and another removes is not noticed.
