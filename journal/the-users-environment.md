# Running what the user's shell would

`mpirun env/bin/python x.py` ran a moved copy of the interpreter with the system's packages, an activated environment and
`PETSC_OPTIONS` were dropped, and a Python module's changed value never left the user's process. All exited with 0.

## Programs

The client works out which programs a command can start: the program, the interpreters of scripts, and the words of shell
scripts and arguments. Those that resolve to a folder of the user's own must reach the nodes.

| option | why not, or why |
| --- | --- |
| Refuse every job with an active environment | The tutorial installs Gridspan in one, so every first job would be refused |
| Pack and send the environment for ranks too | It moves the prefix, breaks editable installs, and packs gigabytes of Conda for one import |
| Serve every folder of the user's `PATH` to ranks | Each look-up would wait for the user's machine, also in jobs that use none of them |
| **Serve to ranks the folders that are mentioned or that override an installed program** | An unserved folder can then only cause "not found", never another program |
| **Send kernels their environment as `--software`; expect any other own program on the node** | Kernels have no mount. A version manager's shim cannot travel, and only the node knows whether it has the same one |

One exception came later. Importing Devito at luanda through the folder took 156 s in every job, a round trip or two for each file. So the virtual
environment in which the program itself runs is packed after all, if it is small. The folder still serves the original, so editable installs work.

The first guess was to refuse such programs at submission. But a site may have that very folder installed, as every lab does.

## Variables

They are in the job's description, since a restart needs them when the client may be gone, and the catalog forgets them when the job ends.
A blob would have cost each start an upload and a load, and lain on the same disks.

## Python's changed values

Sending every global would overwrite `HERE = dirname(__file__)` and a warm kernel's caches. An import hook misses modules that were imported before
Gridspan. So two new interpreters import the modules, and what differs from both is sent. What differs between the two, such as an unseeded
generator, must not be sent: every kernel would draw the same numbers. It gets a warning. The result is kept for the process's later jobs.
Comparing value by value proved wrong in eleven ways, and [the modules are now compared as one graph](bugs/python-rebinding-a-dict-overwrites-the-old-one-on-the-nodes.md).

## Rows that a restart prints again

Holding output back until its checkpoint is saved is exact, but ends `tail -f`. Exiting with 5 after every restart makes a fault cost the answer.
So each row is marked with its rank's count of checkpoints. Undone rows are cut from a file, and matched against the new ones in a pipe.
The mark needs all that the rank has printed. Waiting 10 ms for the pseudo-terminal could lose a row on a loaded node; a direct read makes Linux hand it over.

## Two jobs in one folder

A delivery took an equal file or an existing folder for its own earlier attempt, so both jobs won `mkdir lock`, and equal rows counted once. Now the first
attempt, which the job's marker identifies, records what others have changed, and deliveries take turns under a lock. A job whose original has
changed under its append used to fail and drop the row. It now saves its own bytes alone.

## Details, as of release 0.5

### What a rank finds

- **[Your working folder](../docs/guide/mpi-folder.md)**, which all ranks share, and your site's exports.
- **Files from elsewhere.** A program that is named by a path is sent to the nodes, and so is any file of up to
  16 MiB that an argument names. A node that has other bytes at that path gets a copy, which the argument then names. A file outside your folder that an argument names, by any path or link, and that is
  not sent, being large or part of a word such as `in=/data/model`, is hashed: a node that has other bytes there fails the
  job. So is data that such a script or parameter file names in turn, or whose path they have in parts, as in `$MODELS/velocity`, unless ranks may write where it lies. The system's programs and the files in `/etc` are each machine's own.
- **Installed programs and data** must be the same for all ranks, [as for kernels](../docs/guide/running-jobs.md#installed-programs-and-data). A job whose ranks find two versions of a file fails, and names
  both sites. Give `--site-builds` if the sites' own builds are equivalent. If a file is touched while ranks use it, the job restarts.
  For the tracing, the handler of a compiled program's repeating `setitimer` gets `SA_RESTART`. A job whose other signals interrupt a traced call restarts: untraced if it has one site or `--site-builds`, and else traced again.
- **Its environment** has [your variables](#your-environment), a `HOME` and a `TMPDIR` that
  begin empty and go with the job, and `GRIDSPAN_RANK`, `GRIDSPAN_RANKS`, `GRIDSPAN_SITE`, `GRIDSPAN_RESTARTS`, `GRIDSPAN_CHECKPOINT`,
  `GRIDSPAN_FOLDER` and `GRIDSPAN_FOLDER_SITE`. It sees what a kernel sees, and its node saves nothing that is hidden
  from it, such as the node's key or an export that is closed to you.
- **Standard input** goes to rank 0, from its beginning after each restart. If it breaks off, or there
  is no room to keep it, the job is cancelled. A command that attaches by `--id` needs the same input, as far as
  rank 0 was given it, and otherwise exits with 2. It gives rank 0 the rest only once the first command has been gone
  for 5 s. Output comes back in whole lines.

The exit code is that of the first rank to fail, the code given to `MPI_Abort`, or 128 plus the signal
of a crash. It is never 0 for a job that failed. Otherwise it is as for `gridspan run`. Ctrl-C or `SIGTERM` cancels the job and ends every
rank. If the command dies in any other way the job carries on: `status`, `wait`, `fetch` and `cancel`
take its id.

### Your environment

Ranks get your variables, as under `srun`, and run the programs that your shell would.

- Variables that describe your host or session stay behind, such as `HOME`, `TMPDIR`, `DISPLAY`, `SSH_*`, `SLURM_*` and `CUDA_VISIBLE_DEVICES`.
- Ranks have their working directory in `PWD`. If a path in an argument or a variable leads through a link into that folder or a share, ranks get its real path. Their `ulimit -s` is raised to yours, as far as the node's hard limit allows.
- Those that look secret, such as `GITHUB_TOKEN`, are withheld, and `mpirun` names them. `-x NAME` passes one on.
- The values are never shown. They are kept with the job until it ends, so that it can restart. Only those given by `-x` make it another job under the same `--id`.
- **Your own software** is read from your machine as ranks use it, at the paths that it has there: an activated virtual or Conda environment, what `pip install --user` has installed,
  and your own folders in `PATH`, `LD_LIBRARY_PATH`, `PYTHONPATH`, the program's rpath and their like. So keep `mpirun` running. A folder in `PATH` goes if the command or its shell scripts mention one of its
  programs, or if it overrides an installed one. `--software none` serves none of them.
- **The virtual environment that the program itself runs in** is sent [as its software](../docs/guide/running-jobs.md#bring-your-own-software) instead, if it has at most 1 GiB and the job may leave your site. Far sites then need no round trip for each import.
- **Installed programs** are each site's own build. Those are the system's, and any in a folder that is not yours or that is on the node's own `PATH`.
