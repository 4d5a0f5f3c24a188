# A sandbox for each slot

One user's kernel read another's model, replaced it and put its date back, and 110 of 150 chunks used the false one.
Kernels also appended to an export, and read the node's home after renaming it. The [fence](a-warden-for-each-kernel.md)
guarded only reading, and only the home. All users' programs run under one account, and nothing may need root.

## What contains

| option | why, or why not |
| --- | --- |
| Landlock for writing too | It does not cover `chmod` or `utimes`, cannot give a private `/tmp` (glibc's `tmpfile` insists on one), and leaves other processes visible. A domain with rules about files also forbids mounts, and so a site's container runtime. Kept for hosts without namespaces, which run one user at a time. |
| Landlock, with seccomp to refuse or emulate `chmod` | Refusing breaks `cp -p`, `tar` and `chmod +x` in a kernel's own folder. Emulating needs a supervisor that resolves paths without a race, and still leaves `/tmp`, `/proc` and local sockets. Not built. |
| bubblewrap round each start | 9 ms a start by an earlier measurement, where a chunk of 0.1 s can spare 3. It must also be installed. Not built. |
| **User, mount, process and IPC namespaces, made once a slot** | Chosen (f72ff58). They need no Landlock, which older kernels lack, so the two mechanisms cover different hosts. |

The host is shown read-only with some folders covered, rather than from a list of allowed ones: sites keep
software under `/sw`, `/apps` or a home, and a list would break kernels that worked. `/run` is covered because
systemd's and MUNGE's sockets there would start programs outside.

## What starts a kernel

The node used to fork twice for each chunk, on its only thread. Now a subreaper lives as long as its sandbox, and starts
programs by `vfork` when it is sent their descriptors. A sandbox whose kernel left a file is thrown away rather than cleaned, which
costs about 40 mounts (1.7 ms) and avoids a recursive delete among hostile links. The subreaper is a fork that executes nothing, so
that Python's `local=True` can have one without the `gridspan` program. Its memory is a copy of the node's, so it is not dumpable, and
[pages of partials](partials-in-memory.md) are left out of forks.

## What bounds

cgroups would be exact, but a batch job seldom has one delegated, and a node that is killed would leave its own behind. So the subreaper
measures, which also lets it say by name what was exceeded; Linux's own limits lie a little beyond. Memory is counted as
anonymous pages, so that a mapped model is charged to nobody. `RLIMIT_DATA` would count address space that OpenMP and CUDA reserve and never
touch, and ends in a crash that names nothing. The price is that a program can be over its limit for 50 ms.

Anonymous pages missed `memfd` files, shared mappings and System V segments: a kernel could hold any amount in them. They are now counted, each once however many processes map
it. `RssShmem` alone would not do, since it includes the mapped model and software.

Where a cgroup is delegated, each sandbox now gets one as well. It does not replace measuring, for Linux charges the kernel's output, which is a file in memory, to whoever
writes it, and `--mem` would mean different things on different hosts. So the cgroup has room for the output too, and is the backstop. The subreaper lives inside it, since moving a process
between cgroups can take milliseconds and a kernel should not pay that at each start. Linux then kills the subreaper with the rest, and the node reads the reason from `memory.events`.

The machine had its controllers in version 1, so this was tested in QEMU, on Debian's Linux 6.1, as an ordinary user with a delegated cgroup, under each kind of isolation. The first run
found that a sandbox without namespaces left its cgroup behind: its programs were still dying when the subreaper had gone. Only the runner was tested there, not a whole node, and not under systemd.

## What went wrong

- Ranks were first to write to an overlay of the user's folder, since its path can be forged. A mark that `mpirun` leaves in the
  folder proves the right to write more simply, and keeps ranks of one site on one file system. The overlay was removed before it had run.
- Root needs no capability to write to `/proc/sys` or to a disk's device, so for a node that runs as root those are covered too.
- A share of the scratch space for each core would refuse a dense output on a host of 128 cores, so the limit is half of the free space.
- The tests, the fault trials and the benchmark all had kernels leave word outside. The fault trials were overlooked, and failed until aa9904c.

The runner's tests pass as root and as `nobody`, with each mechanism. All this ran on one recent Linux; the paths for older ones have not.

## Against `xargs`

Short chunks took 1.12 to 1.14 times as long as under `xargs -P`, against a target of 1.03, which is **missed** ([the runs](measurements-of-0.3-and-0.4.md#against-xargs--p)). I had
guessed that the node's forks were the cost. The node fell from 6 ms a chunk to 1.8, and the ratio did not move: the lab's gateways and replicas share the same eight cores, and use three times what the node
does. That was misleading too: a profile by the second shows them using about 2% of the cores at rest, under `xargs` as well.
What a job adds is about 3%: 1.5 for the node, and 2 for the gateways, the replicas and the emulator, less the shells that `xargs` starts. In a job of 642 chunks the slots were 97% busy.
The rest was fixed: 0.1 s before the first chunk, about 0.2 s in which the site had used up its first two rounds and waited for the plan, and the last round. All this was on a loaded machine, where the ratio
means nothing. **The ratio has not been timed again, and the wait for the plan is still there.** A site that reported as soon as its share ran dry would remove it.
