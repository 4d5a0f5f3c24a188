# The view becomes the default

## The problem

[The view](a-view-for-kernels.md) worked only behind `--view`, with six steps to go. The aim was to make it the only way, and to delete the tracer, the register and the closing check.

**It is the default now, and the option is gone. The tracer, the register and the closing check are not.** The last section says who still needs them.

## The choices

| question | chosen | rejected, by reasoning |
| --- | --- | --- |
| Who knows the site's folders? | The log fills them in as it accepts the job, from its table of exports. A lease's steps copy the lease's. | The client asked its gateway, which asked a majority: one more round trip for every job. A gateway's cache of that would be stale at a standby, which sees no nodes. |
| How are `readable` folders served? | They are in the same table, under no host. One running host that lists the folder serves it, and stays chosen for the job. | As exports: every node's own copy would be asked and merged, and a lent node that has gone would be awaited for ever. |
| An export that covers a node's own folders | Whatever the sandbox shows of the host is mounted over the view again. The way there is made up, so a sandbox starts without asking the origin. | The earlier refusal, which no default can have. |
| A file that only the kernel's own site has | That site's folders are empty mounts, and a lookup that the host could have answered fails the job by name. | Hiding them: an optional table would seem absent. |
| A link that leads out | Reading it fails the job by name. FUSE cannot tell `ls -l` from a path's walk, so that fails too. | Serving its target: any user could export the host's files with a link. |
| A folder's date | The pin of a listing has the order of its folders' dates, which is what `ls -t` uses. | Pinning the date ends all reuse when a log is made in the folder. A constant date gives another answer than `--local`. |
| `SIGKILL` and Slurm's signals | The trace has a form that follows only signals, timers and the network. No call that names a file is held up. | No trace at all: a solver that is killed behind a wrapper would count. |
| `$GRIDSPAN_CACHE` | A folder remembers whether its kernels were served anything. Only then does the next job lose it. | A salt for each job, which replaced warm kernels that use Numba. |
| Checkpoints, `--nodes`, images | The refusals went. Each already passes `judge`, which saves the pins. | |
| Nodes without FUSE | `--site-files` takes the place of `--allow-untraced`: no view, and the site's own folders, traced. | |

A first landing lost the check of the user's own machine: with another version of an exported file there, `run` exited with 0. A test of leases showed it. The client now holds the pins against its own files, and reads only those whose stamps are not the served ones.

## What a start costs

`gridspan run` of two `echo` tasks at the user's site, in a lab of three sites on an idle machine, with release programs. Each figure is the median of 40 jobs, and the builds took turns.
Before (c782280f): 106, 104 and 142 ms. With the view (417b6e69): 100, 109 and 149 ms. That shows no difference, in a test too noisy to show one of under 5%. A warm Python job was not timed.

## Software on a node's search paths, and `writable` folders

The view cannot serve these, and a first draft (the parent of "Trace a kernel only where its node shows what no view serves") simply stopped tracing them. That would have mixed two sites' versions of NumPy with exit 0, and ended all reuse on a node with a `writable` folder.

| option | verdict |
| --- | --- |
| Compare only the programs that the command names | It misses every module of an installed interpreter. |
| Serve the origin's search paths, and hide the site's | Exact. But the job must carry the origin's `PATH`, and every `sh` would ask the origin for every command, so every job would wait while its site has no node. |
| Serve them only where the paths are equal | A site with another prefix falls through to `/usr/bin`, unnoticed. |
| Hash whole installations | Two Conda environments are never equal, so it amounts to demanding `--site-builds`. |
| `MNT_EXPIRE` or inotify, to learn whether a `writable` folder was read | The first cannot tell a gate from a model. The second hears every process of the host. |
| **The node traces paths exactly if it shows such a folder that is not `per_site`** | Chosen. Nothing is inferred from the command, and an operator ends the tracing with one line. Labs list their shared folder and inherited paths so. |

## What was deleted too soon

The closing check and some of the client's checks were deleted with their tests, while the tracer stayed. An independent reading of that change found cases that 0.6 caught, and that now gave exit 0 under default settings. The code and its tests were restored.

| case | what catches it again |
| --- | --- |
| Each chunk reads its own traced table or module, and sites differ or the files change under the job. The result mixed versions, and so did a preview. | The closing check, and `require_one_version`. A register with no entry under `Rule::Everywhere` passes at once, so a job that has used only the view and the system's files waits for nothing. A short job's draft takes no report that needs the check, which goes by the log's register. |
| The user edits their machine's copy of a file that the command does not name, and repeats the `--id`. The old result came. | `changed_here`, which now looks at pins too. It exits with 2. |
| Only the user's machine has an optional file, in a folder that the nodes have. It was ignored. | `only_here`, which now looks at the pins of absent names too. It exits with 1. |

The mistake was to list the first case as a known issue. A check can go only with the last thing that it checks.

## The same on one machine

[The promises](../docs/promises.md#what-is-the-same-on-one-machine) now have four cases in place of known issues. With a `solver` that prints `first` and exits with 1, each of these scripts gave exit 0 under `xargs -P2 bash` and `make`:
`./solver; if [ -e scratch ]; then rm scratch; fi`, `echo 1 | while read x; do ./solver; done | cat`, `cat <(./solver)`, `find . -maxdepth 0 -exec ./solver \;` and `echo 0000`.
Four runs of `date >>log; cat model` under `xargs`, with the model rewritten after the second, gave `old old new new`.
`cat` of a file of 4 MiB in `/dev/shm`, whose ends were switched through a mapping, gave a state that the file never had at its second try. The case of `--local` was not run by itself.

## What stands between this and deleting the tracer

1. **Ranks** are traced, and see their own site's `readable` folders. They need the view beside their own mount, in one sandbox, and its pins saved where the register is asked now. `mpirun --id` must then key on pins.
2. **`run --local`** notices a changed file by the trace. It could keep only the form for signals, as the same on one machine.
3. **Search paths and `writable` folders,** as above. Either break is an operator's to take: refuse a node that shows one which is not `per_site`.
4. **`--site-files`** would then be unchecked, by the user's word.

Nor are the earlier steps 3 and 4 done: caches last for one job, and a site's leader carries every block to every node.
