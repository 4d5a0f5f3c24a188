# Kernels that stay warm between jobs

**The problem.** An inversion is the same job a hundred times, and each time every slot imported Devito and compiled its operators: 1.8 s of CPU for a shot of 0.14 s.
A trivial Python job took twice the command line's time for the same reason, with NumPy in Devito's place.

## How a kernel gets the next job's files

Its sandbox shows only the first job's, and its arguments name those.

| option | why not, or why |
| --- | --- |
| Pass descriptors over its socket | A folder's descriptor leads out of the sandbox by `..`, and `{model}` would no longer be a path for the programs that it starts. |
| Let it see a folder with all its user's jobs | It could take the lock on a new job's folder before the node does, and so stop the node. |
| **Hard links in a read-only folder of its own, replaced for each job** | The paths in its arguments stay true, nothing is copied, and the node's checks of its copy cover the links too. |

Folders cannot be linked, so they belong with the program: a changed module or broadcast folder starts a new kernel. A site's wrapper for image files is given the folder of
links and not each file, since a bind of a file would go on showing the old model.

## Why a kernel must ask

A kernel that reads its model once, as every long-lived kernel so far does, would compute the next job with the old one and exit 0. So to the kernel a new job looks like the end of its chunks,
and only a call of `next_job` goes on. One that does not make it ends, and is replaced. Python's runner makes it, and loads the function and the arrays again.

## When they stop

They hold memory and no slot. Stopping only those whose cores are taken would keep more of them, but a node that gets another job is usually filled by it, so any other work stops them all.
Where sandboxes do not keep users apart, none is kept, since another node of the host may next run another user's work.

The first version killed a kernel whose chunk was abandoned, as for any other. But short jobs end with speculative attempts, and in 5 of 9 steps of the inversion a shot then waited for a
new kernel: those took 5.2 to 10.0 s, and the others 1.3 to 3.1. An abandoned kernel now keeps its slot for up to 5 s to finish, and none of 15 steps met a new one.

## Measured

On 32 cores at a load of 90 to 165, so only the comparisons mean much. A trivial job of four chunks on three sites, eleven alternating runs:

| | median | range |
| --- | ---: | ---: |
| `gridspan run -- cat` | 0.237 s | 0.168-0.298 |
| `gridspan.submit`, with the package's own files compiled at each start | 0.745 s | 0.578-0.990 |
| the same with `warm=True` | 0.232 s | 0.168-0.243 |

Without `warm=True` the gap remains. A process that has imported NumPy and forks for each job would close it and keep no state, but would leave processes on nodes that nobody asked for,
and every Python job would need version 3.

**Against Dask it loses**, by [a third in time and threefold in bytes](measurements-of-0.3-and-0.4.md#an-inversions-gradient-under-dask). The guess was that Dask would pay for
its shots in every step; scattered once, they stay. Gridspan's bytes are mostly its promise: the links' counts fit a picture in which nearly every shot's 156 kB is uploaded uncombined, because
that is cheap beside its input, and is then copied to the other replicas. The rest is shots that move to a site which has not cached them, and that falls from step to step.
Holding small partials back in a job of seconds would save most of the first part, and was not tried.

## Details, as of release 0.5

### Keep kernels warm between jobs

An optimiser submits the same job again and again. With `warm=True` the kernels wait for your next job, so what their modules hold,
such as imports and compiled operators, is paid for once. Each job's function, arrays and files are delivered afresh: take them from
`chunk`, and keep none in a module.

- A kernel is reused only for the same user, program, arguments, own modules, `initializer` with its values, broadcast folders, software, `env`, `cpus`, `gpus` and `mem`,
  the same names of broadcast files, and results of the same size. After any other change a new one starts, and so it does once anything
  that the kernel has read on its node has changed, such as a package. A broadcast file that is a script, a program or a library counts as part of the program.
- It keeps its sandbox, with its scratch folder, and sees no job's files but those that it serves.
- It waits for ten minutes, also beside other users' jobs. It is stopped sooner if they need its memory or its GPU, if it computes while it waits beside them,
  or if MPI ranks come to its node. A node whose sandboxes have no namespaces keeps none.
- If its chunk is no longer wanted, as after `cancel()`, it has five seconds to finish before it is killed.
