# Software that travels

A Python environment that only the submitter had killed a job in 1.6 s. Software had to reach sites that share none, without
a container runtime or a package solver of our own.

## One format, made by the client

| option | why not, or why |
| --- | --- |
| Send the user's archive as it is | Every node would need every decompressor, and a damaged archive would be found by 3,000 nodes after the job was made. |
| Send file by file, by content | Best when one package changes. But a Devito environment has thousands of files, and every one would be a broadcast. |
| **Unpack at the client, and pack again as a sorted `tar` with Zstandard** | Damage is found before there is a job, the binaries can be read for their platform, and the result is an ordinary job file, which the caches keep. |

Owners, modes and times are fixed, so that equal files give an equal digest. The first plan fixed every time. That would have made
Python discard all bytecode, which records its source's time, and a kernel cannot write new bytecode. So `.py` files keep theirs.

## An environment's own path

Mounting it at its old path needs user namespaces, which some centres turn off. Running `conda-unpack` runs the user's code with the
right to write to a folder that other users' jobs share. So the client lists the files that hold the path, from conda-pack's own
records or by looking, and the node rewrites them. A virtual environment's interpreter lies outside it: one that the user
installed is packed too, and the system's becomes something that a node must have, like an architecture or a C library.

## Rot

Unpacked software lies on a disk, and a wrong library gives wrong numbers with exit 0.

- *In memory* it cannot rot, but could not be kept from job to job without taking the kernels' memory.
- *Checked when a partial leaves the host* is cheapest, but every partial and every combine would have to remember which
  unpacking it came from.
- **Read again after each chunk**, as a model on a disk is. Chunks that end together share a reading. For a Devito environment with its own Python
  (320 MB in 9,306 files), the nodes spent 0.26 core-seconds a chunk, over 40 empty chunks on a busy machine.

The last was built first, and made a chunk of 0.1 s with that environment nearly four times as costly. The second was the plan for that, until a closer look: where nodes
have one slot, nearly every partial leaves its host, so it would save little; and a neighbour that fetches a partial gives up after 5 s, which a
reading of several GB would outlast for ever.

So software is now **unpacked in memory** when it takes at most a sixteenth of the node's, and the disk is the fallback. The objection to memory was wrong in scale:
one environment of 320 MB, kept for the next job, is a four-hundredth of a 128 GB host. Memory does not rot, but the node's account can still write there, and the leases that
guard a model would need a descriptor for each of 9,306 files. So inotify watches each folder, from before the tree's hash is taken. Its reports are never read, and the check
after a chunk is one question: is the queue empty? An account with no watches left falls back to reading.

## A root file system

It is read-only and has no places for the job's files. An overlay would give them, but needs Linux 5.11 without root. So the new root is a
small file system in memory, on which the folder's entries are mounted one by one beside the job's.

## Tried by hand

Debian 12 has no Apptainer, so the wrapper was tried with its Charliecloud, which mounts SquashFS through FUSE, and with `squashfuse` and bubblewrap. Both gave the right
answer inside the sandbox, after three lessons that are now in the guide: a node that runs as root cannot map its user in a nested namespace; `ch-run` insists on `$USER`, which
kernels are not given; and it cannot make mount points in an image, so `{binds}` is of no use to it.

An archive from conda-pack 0.9.2 (of a hand-made environment of one package) and a root file system of Debian's packages ran at once. mpi4py with PyPI's MPICH 5 in a
virtual environment, under `--nodes 2`, did not: it gives up when offered both PMI-1 and PMIx, so it is now told which to use. It then ran, and so did PyPI's Open MPI 5.

## Details, as of release 0.5

### What it costs

The software is packed into one file, whose bytes depend only on its files' names, contents and execute bits, and on the
times of `.py` files. That file goes to the replicas, and to each site like a model, so an unchanged environment does
not cross a link again while the sites' caches have it. Each host unpacks it once, and fetches it no more. The archives of your last four folders
of 8 MiB or more are kept in `~/.cache/gridspan`. A later job only looks at the files' stamps, or reads the files if their file system's stamps may miss a write.

- **In memory**, if it takes at most a sixteenth of what the chunks' `--mem` leaves of the node's. It cannot rot there, any write to it is noticed, and it costs a chunk nothing.
  The host keeps the latest that no job is using.
- **On the disk** otherwise, or if the node's `--host-memory` (`/dev/shm`) is missing or mounted `noexec`, or the host has only
  Landlock. The host keeps the four latest. Whatever Linux evicts of it from memory is read and checked again before the next chunk's output counts,
  so that a disk's fault cannot spoil a result. That costs nothing until the host runs short of memory.

### For operators: image files

A node takes jobs with an image file only if its `gridspan.toml` names the command that enters one. The kernel's words
are appended to it. `{image}` stands for the file, and `{binds}` for the paths that the kernel must see.

```toml
[node]
wrapper = ["apptainer", "exec", "--bind", "{binds}", "{image}"]
```

The wrapper runs inside the kernel's sandbox, so it cannot be setuid, and the node must not run as root, or the wrapper
cannot map its user. Mounting an image needs `/dev/fuse`. Only kernels that the wrapper starts may mount anything, and [they are less contained](../docs/design/security.md#limits).

Apptainer itself has not been tried. Debian 12's Charliecloud has, with a SquashFS image and a broadcast file, on a node that ran as `nobody`:

```toml
wrapper = ["env", "USER=gridspan", "ch-run", "--cd=/tmp", "--set-env=HOME=/tmp", "--set-env=TMPDIR=/tmp", "{image}", "--"]
```

It cannot add folders to an image, so its kernels find the job's files only while the host holds them in `/dev/shm`:
while they take at most a quarter of the memory that the chunks' `--mem` leaves.
A script of `squashfuse` and `bwrap` that mounts `{binds}` worked too. The tests use `unsquashfs` and `unshare`.
