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
