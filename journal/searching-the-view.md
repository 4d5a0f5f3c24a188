# Searching the view, and why the tracer stays

## The problem

[The view](the-view-by-default.md) had become the default with no independent search, and the tracer, the register and the closing check were still there beside it.

## The search

About 50 probes ran in labs of three sites, with the release programs of 31563df2. Each compared a kernel's output with the same script's on the disk, or with what a change should have led to.
These gave another answer with exit 0.

| case | cause | now |
| --- | --- | --- |
| `[ -e archive/gain ]` was false in a folder of 62,000 long names. | A listing above 15 MiB was a refusal, like a closed export. So was a failing disk, or a folder that may be entered and not listed. | `Refusal::Unreadable` fails the job by name. It fails an MPI job too. |
| `[ a -nt b ]` on two folders was reused after `touch a`. | No pin had a folder's date. | `Aspect::Date`, as below. |
| A series and an id outlasted the listing of a folder in which kernels had missed a file. | Nothing pins a path outside the view. | Work is not reused once the site's view has grown, and a repair keeps its job's view. |
| A series outlasted a change to a `readable` that is a file. | It was neither served nor traced. | Such a node traces. |
| A link to `/dev/shm/gain`, or to a folder above the export, seemed to lead nowhere. | Both passed for shown. | The job fails and names the link. |
| `[ f -ef hard-link ]` was false. | Inodes were numbered by path. | A file with several names is numbered by its stamp. |

These held: odd names, 30,000 names, links within the view and loops, sparse files, `mmap`, `O_DIRECT`, `flock`, Python's imports and bytecode, and what `--check` reads.
So did a series after a link, a mode, a listing or a file had changed (also with its date kept, or through a mapping), a repeated id, `resume`, and a restart of both gateways and the nodes under a changed file.

These are left, and are in the known issues.

- An optional file that the rules or its mode keep from the job passes for absent. The commit before "Take out the client's check of refused files" has the client hold such pins against its own files, unless the rules shut that user out altogether. Without that exception it failed two tests of `site::covers`, and with it it was never run.
- An export's own folder has the date 0, since a sandbox starts without asking the origin. Named pipes, sockets and set-id bits are not shown.
- A tree that is replaced under a job gives the old files of the folders that kernels have entered, and the new files of the others. No file is mixed, but the tree is. Only a snapshot of all that kernels might read would prevent that.

### A folder's date

Linux asks for a folder's attributes on the way to every file in it, so the view cannot tell whether a kernel has used the date.

| option | verdict |
| --- | --- |
| Pin every folder's date | `-o out` in the project's folder would end all reuse, and a gateway's restart would fail sound jobs. |
| Show a constant date, or that of the folder's birth | It is the same everywhere, and not what `--local` sees. |
| Mount without `default_permissions`, and pin at `getattr` | Shells, `realpath` and Python `stat` the folders that they only pass through, and `access` would need a request. |
| **Pin every date, and let it bind only while nothing in that folder is pinned** | Chosen. The loser of `[ a -nt b ]` is such a folder. The others were rejected by reasoning. |

It misses a kernel that uses both a folder's date and a file in it. `[ -d logs ]` now ends reuse when a log is added.

## What could be deleted

The aim was about 6,000 lines. The files that hold the three mechanisms have about 6,300, and nearly all have another user than kernels.

| who needs it | what | why |
| --- | --- | --- |
| ranks | the tracer (1,900 lines), the node's side (1,750) and the register | They see their own site's `readable` folders and search paths. `--in-place` and `--no-shared-folder` have no mount to put a view in. |
| `run --local` | the tracer | It is how a file that changes under the job is noticed. |
| the logs of 0.5 and 0.6 | the ruling, with its leaving-out of sites (550) | A log is replayed, and a job that was overruled took a new number. Without that step, later entries would name other jobs. |
| every job | the register, for the programs that a command names | An upgrade in `/usr/local` must end reuse. |
| kernels on a node with software on its search paths | the closing check, and the tracing of kernels (about 900, by a count of the files and their callers) | See below. |

So only the last row could go. A node has such software whenever `gridspan up` is given in a shell with pyenv, Conda or `module load`.

| for that software | verdict |
| --- | --- |
| Take it for the host's system | Two sites' versions of NumPy would mix, with exit 0. |
| Fail a job that finds a file there, unless it has `--site-builds` | Exact. But `-- python3 kernel.py` would fail on a single machine with pyenv, and the option would cost it warm kernels and `resume`. |
| The same, but mount the programs and libraries that the command names | It spares compiled programs, and no interpreter. |
| Serve it from the user's site | Each `sh` would cost a round trip for each folder on its `PATH`, and wait while that site has no node. Another prefix would still fail. |
| Keep the tracer, and delete only the closing check | A short job that ran at one other site would count with that site's NumPy. |

None was built. Each breaks plain use or brings back a wrong answer, for a seventh of the lines. `installations_on_the_nodes_search_paths_are_compared_with_no_option` shows what would come back.

What stands in the way is a decision, and not code: that operators must list each search path as `readable` or `per_site`, and that ranks without a mount go unchecked. The ruling can then go one release later, once every log has had a snapshot.

## The two sites that are wrongly left out

Both scripts in `testing/known-bugs/kernels` still show their bug. They cost a site and name the file, and give no wrong answer.

- A script's first line is compared without its folder only if the interpreter lies beside it. To leave out any folder would make `#!/old/bin/python3` equal to `#!/new/bin/python3`, and nothing else compares those two environments.
- A shell that expands `lib/libwave.so.*` reads the whole listing, and no call says which names it wanted. To ignore the listing would miss a plug-in that one site lacks.
