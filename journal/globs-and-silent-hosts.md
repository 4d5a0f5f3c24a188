# A glob, when a host does not answer

**The problem.** An input may be visible to one host alone, so a glob is put to every host of its
site. If one is frozen, carrying on may leave out part of the survey and give a wrong image with exit
code 0. Refusing lets one frozen host in a thousand stop every submission.

**What failed.** The first version refused, on the guess that a silent host would soon be dropped from
the gateway's list. It is not: a frozen node keeps its session, so that its work can be taken up when
it wakes. That version also let the gateway alone decide that a path was not exported, and hosts of
one site turned out to export different folders.

**The second version was wrong.** It passed over a silent host if all the others saw the same files,
and did not know of dead hosts at all: "no rule can know of files that nobody can see". The audit got a
partial image with exit 0 in 3 of 3 tries. A wait of 3 s after a gateway's start only hid it for quick
restarts. The site's other gateway was never asked either. The wrong guess was that the files must be
known. It is enough to know *where nobody is looking*.

| option | why not |
| --- | --- |
| Gateways remember hosts on their disks | A gateway may return with an empty or old disk |
| The membership lists them | Every member gets the membership at each change, and a Slurm allocation is a change of hundreds |
| The log remembers every host, and all must answer | One dead node in 500 stops every glob |
| The log remembers hosts that were seen to have files | A file may arrive just before the host dies, or while only its node is down. The test does the latter |
| Warn, and go on | A nightly script reads only the exit code |
| **The log remembers each host's exported folders, and what storage is behind each** | chosen |

Only the last was built: the others fail by argument, and speed does not come into it.

**Chosen.** A daemon names the storage behind each export, and each mount inside one: by the server
for a network file system, and else by the running kernel, device and inode. (A file system's own id
would not do: nodes are cloned from one image.) The gateway has the log commit this before it gives
the node work. A glob is put to all who are up, and meanwhile the scheduler is asked for the site's
list. Each listed folder that the pattern can reach must be spoken for, by its own host or by one with
the same storage. Otherwise the answer is 3. A node that is stopped withdraws its empty folders, and
`gridspan forget` does it for a host that is gone.

**The third version had a hole too,** which the audit found in ten minutes: a host that was up spoke for
its folder even when the disk was not mounted. So each answer now says whether the folder is absent, on
the root file system or on a mount, and counts only if that is no less than the log has.

**The price.** A glob, or a path that is not found, costs a round trip to the scheduler, beside the
search. A node with exports that starts on the minority side of a partition is idle until it heals. A
host that crashed with an *empty* disk of its own under the pattern still holds the glob up: nobody can
know that it is still empty. Every lab host has such a disk, so there `SITE:relative*` waits for all.

**The limit.** A host that has never joined is unknown. So is a mount made after its daemon started,
and a link from a shared export into a host's own. A host that answers is believed, even if its
folder has been emptied. Network file systems were tested only as lines of a mount table.

**Found later, by reading.** Each has a test.

- The `glob` crate's walk unwraps every name in a folder as UTF-8, and a panic aborts a daemon. So one
  Latin-1 name, matching or not, would have killed each gateway and node that was asked. With the option
  that causes this turned off, it silently skips such names. Its `**` also went round a loop of links
  until the kernel refused, and named the same file each time. The walk is now our own.
- A host whose export lies below the glob's start does not search, yet was counted as having answered.
- Of two hosts' files at one path, the first to be reported won. Different lengths are now refused. Equal
  lengths are still taken for copies: their times differ in any case, and comparing them would read both.

## Details, as of release 0.5

### Hosts that hold inputs

The replicas remember which host exports which folder, and a node that exports any gets no work until
they do. While a host is down, a glob that could match in a folder of its own is refused.

| a host that is down | holds up globs |
| --- | --- |
| exports nothing | no |
| exports a folder that a live host mounts from the same server (NFS, Lustre, GPFS, Ceph, BeeGFS, CIFS, Gluster, PanFS, Weka), at the same path | no |
| exports another folder, which never held a file, or held only `gridspan-export.toml`, when its node was stopped with SIGTERM, as by Slurm | no |
| exports any other folder | those that can reach it, until it is back or `gridspan forget HOST` is run from a gateway's home |

A host that is up counts as down for a folder that has vanished, or is no longer mounted. To give that
folder up, restart the host's daemons and then `forget` it.

A folder in which a daemon has once seen a file, or whose times show a change since it was seen empty, and which now
has none, may have been purged. Globs that
can reach it are refused until it holds a file again. If you empty an export on purpose, leave a file named
`gridspan-export.toml` in it, which may be empty and which no glob matches.

So let compute nodes export only what they must. `forget` is also the remedy when a host has changed
its name or address, or no longer exports a folder; it spares what the host's running daemons export. Restart a host's daemons after mounting something
under an export, and do not link from a shared export into a host's own.
