# Three ways to the user's files, and one way back

**Without a mount.** `--send` and `--output-dir` had their own listing, merging and delivery, and a file that the user forgot to send went unnoticed.
Now a node is a client of the ordinary shared folder that has no FUSE: it copies the tree out before the ranks start, and replays what differs.

| choice | why |
| --- | --- |
| A copy for each rank, not each node | In a node's copy nothing says which rank wrote a file, so checkpoint k would hold a faster neighbour's later writes. It costs disk, so the folder is limited to 1 GiB |
| A changed file is removed and made again | The removal names the inode that was copied, and making is exclusive, so the second of two ranks always finds out. The first plan, a job-wide lock and a comparison of versions, needed a round trip more and failed on versions that a site had only previewed |

**In place.** The scheduler counts nodes by their resources, and does not know hosts. Starting anywhere and excluding nodes that fail would cost restarts, which such a job does not have.
A node could offer its mounts as resources, but a path and a device do not prove that two hosts see one folder. So the client marks its folders, the gateways ask every host once, and the job carries the
blind hosts and their slots. The scheduler takes those off the site's free slots, which errs towards waiting.

**Shares** are further writable roots of the same tree, named by absolute paths in the change set. A single file is served through its folder, with everything else hidden, since FUSE mounts here have a folder for a root.

**Placement** minimises the longest round trip among the chosen sites, since every step waits for it. The time waited is that of MPI calls over a millisecond. Counting only calls with a remote peer
would miss most of it: in a halo exchange most ranks wait for a neighbour at their own site, which waits for another site.

## Details, as of release 0.5

### Cancelling

A cancelled job stops its ranks at once, and then saves their files, for as long as the links need. If one of its sites stays out of reach for `--outage-limit`, it ends with those of its last checkpoint, and says so.
Stores through a mapping that were not yet synced get 30 s to reach their file, and the job's log says if some did not.
If only your own files are out of reach, it waits 20 s for those that ranks have changed or moved. What they wrote to such a file then comes back beside it.

### While the job runs

- **Follow a log** with `tail -f`. Text files that grow slowly are copied into your folder every second or two. Others appear at the end,
  and so does a file that a process on your machine has open for writing. The copies are as private as the job's files.
- **Do not change an input.** If a file changes after a rank has read it, or is read after it has changed since the ranks first looked in its folder, the job fails and names it.
  Files that you add to such a folder are not seen. If your site is silent when the job ends, the inputs that could not be checked are named, and the exit code is 5.
- **If you or another job change a file that this job changes too,** no byte is lost, and `mpirun` exits with 5. The other version is kept as `NAME.before-ID`. If the job
  only added to the file, its bytes may be in `NAME.from-ID` instead. Jobs do not see each other's changes, so it is a conflict too if both make one folder or remove one file.
- **If a process on your machine has a file open for writing** when the job's files come back, what the job added is appended to that very file. If the job did anything else to it,
  yours is kept, as `NAME.before-ID` or under its own name, and the exit code is 5.
- **Ranks see every file as their own.** If they write to another account's file that you may not write, it is left alone, their version is `NAME.from-ID`, and the exit code is 5.
  A file in a folder in which you may not write stops the delivery, unless it is Python's cache: `fetch` the job into another folder.
- **A file that the job put at a name that it may not write,** such as `.kube/config`, comes back as `_.kube_config.from-ID`, with exit code 5.
- Entries named `.gridspan-job-ID…` are the command's own, and go when the files have come back. Do not remove them: until then they may hold earlier versions of your files.
  If the job has been removed, the next `mpirun` with its id gives those back and names them.

### Afterwards

The changes are saved like any result before the job is done. If `mpirun` was killed, or your disk was full, `gridspan wait ID` brings them into the
folder. On a host that does not have the folder, `wait` only waits, and says so. It does the same once the `.gridspan-job-ID` entry is gone. `gridspan fetch ID --output FOLDER` makes the same changes in any folder, at any site.
There it replaces or removes only exact copies of the files that the job found. Any other file is kept and named, with exit code 5. The result has checksums of up to 256 MiB of those files,
smallest first, so copies of larger ones are kept too.

Nothing is changed until the whole delivery is known to be possible. Your own write-protected folders are opened for it, and closed again. A file that the job only moved
keeps its other names, holes, group and extended attributes, and needs no room. Each disk, also a share's, must have room for the new versions of changed files beside the old ones.

### Working in place

If your site's nodes mount your folder themselves, a job that fits there needs none of the above:

```sh
gridspan mpirun --in-place -n 64 ./solver
```

Its ranks use the site's file system directly, at its own speed. The files are then yours to look after: they are in no checkpoint or result, and a restart does not
restore them. So the job restarts only if you give `--max-restarts`. What it prints is still saved. `--checkpoint-on` and `--checkpoint-each` are refused.

Only nodes that see the folder get ranks. They get it, and any folder that `--share` names, because `mpirun` has put a link there, which proves that you may write in it.
They write as the nodes' account, and with its `umask`. A folder that holds Gridspan's keys or data, or `.ssh` and the like, is refused, and so is one such as `/tmp` in which all may write.
Ranks cannot make a file setuid or setgid.

Another account's folder in yours is read-only to them if you may not write in it, apart from your own folders within it. The job is refused if it would get a file or a folder that you may not read, if yours holds over a million entries,
or if such folders cannot be set apart: on a node without user namespaces, or if there are over 1,000. Nodes judge by modes, POSIX access lists and the groups that they know you to have,
[within limits](../docs/design/security.md#limits).

### What it asks of a site

The folder is a FUSE mount in each job's own namespace, which nothing else on the node can see. It needs no root, but the nodes' account must be allowed
user namespaces, and to open `/dev/fuse`. `gridspan doctor` names the nodes where it is not. Those get no ranks.

With `--no-shared-folder` a job runs there too. Each rank then works in a copy of its own of the whole folder, which may have 1 GiB at most, and sees no other rank's changes.
The folder's path in arguments and variables is replaced by the copy's. A search path such as `PYTHONPATH` that names another folder of yours fails the job, unless only shells use it, as `MANPATH`.
A rank's changes are saved with its checkpoints and come back at the end. If two ranks change one file, the
job fails and names it, and the later version is kept as `NAME.from-rank-N`. That holds after a restart too, when each copy has all ranks' saved files. It also fails if a rank writes in a folder that another has removed, or to a file that has several hard links.
Only `gridspan_checkpoint()` takes checkpoints there: `--checkpoint-on` and `--checkpoint-each` are refused.
