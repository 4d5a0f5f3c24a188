# A sandbox that starts empty

## The problem

The sandbox showed the whole host and hid a short list. With a shared home, set up as the guide said, a kernel read the
authority's key and every site's secret. It also read `~/.git-credentials`, and reached services on localhost. Without user
namespaces it reached MUNGE's socket, and so could run anything through `sbatch`. No list of what to hide can be complete.

## Files

The root is now an empty file system in memory, and one list of rules (`View`) says what is put on it. The mounts, Landlock's rules and
the node's own reads for a rank are all made from that list. A root that a user sends is the same code with the system's folders left out.

- **`/etc` is shown**, less what other accounts could not read. A list of the files that programs need there has no end
  (`alternatives`, `openmpi`, `libibverbs.d`, `R`, `java`).
- **The node's `PATH` counts as the site's list**, since that is what `module load` changes. A `bin` brings its siblings (`lib`, `share`), and
  not its parent: `~/.cargo` holds a token beside its `bin`, and `~/gridspan/bin` lies beside the keys.
- A user can never open a path of the host's. Their own software travels with the job.

A new sandbox now costs more: some forty mounts, and a network namespace. That fell on every chunk of a kernel that leaves files, which got a new
sandbox each time: 6 to 10 ms more on a loaded machine. So such files are now moved away, and the sandbox is used again.

## The network

| option | for | against |
| --- | --- | --- |
| a network namespace | nothing to get wrong; each kernel has its own ports | ranks need the host's interfaces, and an ordinary account cannot make a veth pair |
| Landlock's network rules | no broker | they know ports and not addresses, so a rank could reach any job's ranks; Linux 6.7 |
| a static seccomp filter | simple | it cannot see an address, so it is all sockets or none: no MPI, no `multiprocessing` |
| seccomp with a broker in the node | sees addresses; Linux 5.9; data is untouched | 500 lines; a round trip for each `connect` |

Kernels get a namespace where they can, and everything else gets the broker. The broker carries the call out itself, on a copy of the
program's descriptor. Letting the call proceed after a check would be a race: another thread can change the address, or the descriptor.

How does a rank's node know its job's ports on other hosts? Asking the other node at each `connect` would take about 1.5 million queries at
3,000 ranks. A block of ports for each job needs agreement among a host's nodes. Instead, ports travel with the fence that MPI uses to publish
them anyway. The broker keeps a published socket open until the sandbox ends. Otherwise a job could announce the ports that the next job
will take (Open MPI takes the lowest free one), close them, and wait.

The first version had a hole. A program could make a network namespace of its own, listen there on the port of a host's service, and so have the broker take
that address for its own. The broker now asks which namespace a listener is in.

Two more surprises. Every MPI makes a UDP socket just to list interfaces, and a filter cannot see where `sendmsg` sends, so programs get a UDP socket
that has been shut down for writing. And a rank's claim to listen on a port was believed, which let a rank at another site tunnel to any
service on that host; the claim is now checked against the broker's record.

## Details, as of release 0.5

### Sandboxes

Kernels and ranks run under the node's account, each chunk and each MPI job in a sandbox that needs no root.
**A sandbox starts empty.** It is given:

- the system's programs, libraries and settings (`/usr`, `/bin`, `/lib`, `/sys`, and what every account may read of `/etc`);
- the software on the node's own `PATH`, `LD_LIBRARY_PATH` and `PYTHONPATH`, such as the modules that were loaded when it started;
- the job's own files, an empty home, and the exports that its user may read;
- GPUs if the job has asked for them, and the fabric's devices if it has ranks;
- what the site lists under [`[node]`](../docs/reference/settings.md): `readable` and `writable` folders, and servers in `network`.

So it has no homes, none of the host's sockets (MUNGE's, systemd's, an SSH agent's), and no network. A kernel that fails
for want of something outside is told so, and who can open it.

| | with user namespaces | without them, by Landlock and seccomp (Linux 5.13) |
| --- | --- | --- |
| other files | do not exist | cannot be opened or listed, but their names can be tried and their dates changed. Nor can a shown folder be listed if it encloses a hidden one |
| temporary files | its own `/tmp` and `/dev/shm` | `$TMPDIR`, and the host's `/dev/shm`. There is no `/tmp` |
| a kernel's network | a loopback interface of its own | the firewall |
| ranks' network | the firewall | the firewall |
| other processes | cannot see them | sees them and their arguments, and can change their limits. From Linux 6.12 it cannot signal them |
| users on one host | side by side | one at a time |

**A program can open only what it is shown, whatever descriptor it is handed.** From Linux 5.19, Landlock lies over the namespaces and allows only what is beneath the
sandbox's root, and the files of the job's own chunks, for `/dev/stdin` and `/dev/stdout`. So a program can mount nothing, unless the site's `wrapper` starts it.
Landlock does not guard modes or sockets. So for ranks, and for kernels on a node that lists exports, `writable` folders or a `network`, the node itself carries out
each `chmod`, `setxattr` and `connect`, and only within the sandbox. Such programs do without io_uring, `openat2` and 32-bit code.

**All that the nodes' account can read in a shown folder is shown.** So a node refuses to start if its exports, `readable` or `writable` hold its home, its data or a cache.
A gateway does the same for the `[node]` settings that it gives to its site's nodes.

**Tracing** uses the same filter as the firewall. Each call of a kernel's that names a file waits until the node has noted what is there, and Linux then carries it out.
It guards nothing: a kernel that hides what it reads spoils only its own user's result. The node hashes only what the sandbox shows that user.

**The firewall** serves programs that must share the host's network, and also kernels at a site that lists a `network`. A seccomp filter
passes each `connect` and `listen` to the node, which checks it and carries it out. Data then flows at full speed. A program can connect to:

- sockets on which its own sandbox listens, and Unix sockets in folders that it has;
- the ports on which its job's ranks at this site were listening by their latest fence, which `MPI_Init` has. Ranks at other sites are reached through the gateways;
- what `network` lists, over TCP, and then the host's name servers too.

An abstract Unix socket is known by its type as well as its name, and `0.0.0.0` and `::` mean the loopback address.
From Linux 6.12 a program cannot send a datagram to an abstract socket outside its sandbox.

It cannot send UDP, or use io_uring, `openat2`, raw sockets or 32-bit programs. A library that opens ports of its own after `MPI_Init`, as NCCL does,
needs the compute nodes' subnet in `network`.

Ranks may also write to the folder from which `mpirun` was given, once it has proved that its user may.

**No program can leave a setuid or setgid file**, with which its user could act as the nodes' account from outside. `chmod` drops those bits from
anything but a folder, and creating a file with them fails. Kernels whose calls the node does not carry out write only where no other account can look.
An overlay could copy such a file from a FUSE file system, so a sandbox with `writable` folders or `--in-place` has no `/dev/fuse`.

**No program can move what the site hides, exports or lists.** Within a `writable` folder, the folders and links that lead there cannot be
renamed or removed. Where there are any, programs cannot call `pivot_root` either. Without namespaces, nothing can be made directly in a folder
that encloses something hidden or read-only, and nothing removed directly from one that encloses anything listed.

**A link in a `writable` folder shows nothing more**, since any user's program may have made it. Nor does a `pyvenv.cfg` there. If the site's `readable`, `writable` or `PATH`
leads through one, list its target too. An export is shown wherever it leads. The files of rules above an export are read-only, and the node makes
those that are missing.

**Programs have no keyrings**, since all sandboxes would share those of the nodes' account.

**A host that cannot contain programs takes no work**: `gridspan node` stops, and says what is missing. It needs Linux 5.9 with seccomp, a
`kernel.yama.ptrace_scope` below 2 (with namespaces, below 3), and user namespaces or Landlock. With `uncontained = true` it runs with whatever
it has, and `gridspan doctor` says what it cannot enforce. To allow user namespaces, set the sysctl `user.max_user_namespaces` above 0 and, where they exist,
`kernel.unprivileged_userns_clone=1` and `kernel.apparmor_restrict_unprivileged_userns=0`.

A [warm kernel](../docs/guide/programming.md) keeps its sandbox and its limits from one job of its user to the next. It is
given each job's files as read-only links in a folder of its own, and is stopped if it computes without a slot while its node has other work. Without namespaces none is kept.
It is also stopped within seconds if its user is revoked, or an export is closed or opened to them.

A sandbox that exceeds one of these is killed, and its user is told which.

| limit | by default | how it is kept |
| --- | --- | --- |
| memory | none without `--mem` | measured every 50 ms, so a program can be over it for that long |
| processes and threads | 2,048, and 64 for each core | measured every 2 s. With namespaces Linux refuses any beyond 400 more (from 5.14, or 6.14 for root) |
| scratch space | half of the disk's free space | measured every 2 s, or less often if there are very many files. No single file can exceed it |

Memory is the programs' private pages, their `/dev/shm`, `memfd` files, shared mappings and System V segments. The model,
the software, the chunk and the output are not counted.

**Give the node a cgroup** (version 2, with the `memory` and `pids` controllers) and Linux keeps the first two limits as well, at
every instant and however a program hides its use. It allows 400 more tasks, and 32 MiB more memory besides room for the output. The cgroup must be
delegated and hold no other process:

```sh
systemd-run --user --scope -p Delegate=yes gridspan node
```

`gridspan doctor` says of each node whether cgroups or measuring keep its limits, and why. The test of cgroups needs one to
itself, so `make test` leaves it out: start the runner's `kernels` test program in that way, with `--ignored`.

[`[node]`](../docs/reference/settings.md) changes the limits.

### Limits

- **Gateways trust each other.** What one passes on in a user's name is not signed by that user, and a stream that crosses a third site is in the clear there.
- Two gateways of a site that cannot hear each other may each honour one invitation. Of a replica's two certificates only the later stays valid.
- **A site that is cut off learns of a revocation when it is back**, and so does a daemon that was
  stopped or whose disk went back. Until then it serves the revoked member. `revoke` returns when the
  operator's own gateway has synced the change, not when all have heard. A user's client knows only the revocations
  as of its last renewal, which is daily, or `doctor`.
- A gateway that is restored from before a change of root believes the old root until it hears from another gateway.
- Expiry refuses new connections and resumed sessions. Only revocation ends those that are open.
- **The firewall judges outgoing connections.** A program behind it can listen, and be called by somebody who is already inside the site's network,
  though not by another job. It cannot share a port with another sandbox, even by `SO_REUSEPORT`, provided that Linux has `tcp_diag`. RDMA does not pass through it, so only the fabric's own keys keep ranks of different jobs apart there.
  Without namespaces a program can send datagrams to a Unix socket such as `/dev/log`, and before Linux 6.12 any program behind the firewall
  can send them to an abstract one. A port that a rank has announced stays open to its job, even if the rank gives it up.
  Somebody who is logged in on a node can call a job's PMIx server, which believes whatever name it is given.
- A key is known by its name. A copy under another name, or an invitation that was saved to a file, is not. `--in-place` searches only the first
  20,000 entries of a folder, from the top down, and only when the job starts. Of each folder that it lists a node searches the first 2,000, so **a kernel can read a
  key, or another host's cache, that lies deeper**, as can a warm kernel one that came later. Give nodes an account of their own, and then modes keep users' keys.
- `--in-place` ranks have the nodes' rights, less what a node finds to be another account's and closed to the owner of the job's mark. It searches the whole folder
  when the job starts, and refuses one of over a million entries. **A user who sets out to can still reach a colleague's folder within one in which she may write**, by renaming it during the search or having a rank make the mark.
  Nothing is withheld for a mark of root's or of the nodes' account, nor anything that the nodes' account owns. NFSv4 access lists are not read.
- **A user who can log in on a node can still reach its key** by handing their own job a descriptor, in three cases: before Linux 5.19, which `doctor` reports; through the site's `wrapper`;
  and with `chmod`, on a node that lists no exports, `writable` folders or `network`, if they can make a socket in a folder that it shows. Let no user log in on such nodes.
- A warm kernel cannot open a chunk that is on a disk again by way of `/proc/self/fd`. It must use the descriptor.
- **A kernel that is started through the site's `wrapper` keeps `/dev/fuse` and `pivot_root`.** On a node that also lists `writable` folders, it can
  leave a setuid file in them, and move what is hidden in them. Have every host mount those folders `nosuid`, and keep exports and Gridspan's folders out of them.
- A kernel can supply an export that is listed in a `writable` folder and does not exist.
- A file that no job names, such as an upload whose job has yet to be submitted, or a result that has just been removed, can be named by anybody who
  knows its digest, until the replicas drop it. So can any file while the scheduler is of a build from before this check.
- A kernel or a rank that is already running keeps the exports that it began with. Kernels that start a second after a change of rules obey it.
- Whatever lies in a folder that is shown can be read, if the node's account can. Give nodes an account of their own, and list in `hidden`
  anything in such a folder that it must keep. A host serves no input from what its own `hidden` lists, nor from a folder that a daemon has marked
  as its own with the file `.gridspan-private`. An export that lies within such a folder is served.
- Without a delegated cgroup, limits are kept by measuring, from which a determined program can hide memory. A Slurm
  allocation is seldom delegated. With one, a program whose output is smaller than the result can use the difference. A program can leave the cores to which it is pinned.
- Every user can read every export that [has no rules](../docs/guide/your-nodes.md#limit-who-may-read-a-survey), see the list of members and users' names, and run `doctor`.
- Nothing is encrypted on disk.
- A stranger can keep a gateway busy with handshakes, or its door for invitations shut. Silent connections shut nobody out: once
  2,048 wait, the address that has the most loses its oldest, and the log names it. It takes over 256 addresses to make others wait.
  Memory stays bounded and established links carry on, but let only the other sites' addresses through to the port.
