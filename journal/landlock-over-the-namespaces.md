# Landlock over the namespaces

## The problem

Kernels run under the account that owns the node's key. A mount namespace hides names, and nothing else. A user who could log in on a node handed her kernel a descriptor of the host's `/`,
and it read the key. The first fix judged `connect` by the socket's owner. A script then did the same with a datagram, which needs no `connect`, and a third way was to call a socket on which the job listens.

## The options

| option | what it closes | why not |
| --- | --- | --- |
| Police each way of passing a descriptor | one way a fix | a filter cannot see a datagram's address, and MPI and Python pass their own descriptors |
| Another account inside the sandbox | all | needs root, or subordinate ids, which few clusters give |
| Landlock alone | opening | sees other processes and the host's `/dev/shm`, so users cannot run side by side |
| Namespaces, and one Landlock rule: beneath my own root | opening, listing, making, moving, removing | **not enough**: see below |
| **The same, and the node makes each change of a mode** | those, and modes and access lists | chosen |

The rule is on the sandbox's root, a folder in memory that nothing outside has. A path from a foreign descriptor never passes it, even to a folder that is also shown. So no list of rules has to agree with the mounts.

## What we guessed wrongly

- **That one rule was the whole fix.** Landlock does not guard modes. With the descriptor a kernel runs `chmod 644` on the key, and its user reads it herself. An access list does the same. So the filter
  that passed on only a setuid `chmod` now passes on all of them, and `setxattr`. The node finds the file, and changes it only if it is on one of the caller's own mounts. In a served folder a thread of its own does that,
  since the answer may wait for another site. Such a change is put down to the node's first rank.
- **That programs open nothing outside.** `/dev/stdin` opens the node's file by the node's way to it. A chunk in memory is on no mount and passes. One on a disk needs a rule for its job's folder,
  which a warm kernel has only for its first job. A rank's terminal would need a rule for the host's `/dev/pts`, with all jobs' terminals, so it is now made in the sandbox's own.
- **That it would cost nothing.** Landlock walks from a file up to the rule, so a test that made 25,000 folders, each within the last, took minutes. It now builds the same tree from the bottom.

## Folders above a home

A node could cover its own home, but not another host's on the same shared disk. So each daemon refuses to start if its settings show a folder above its own home, data or caches. Where a site's
settings are alike, that is exact. The plan was to drop the search of an export's first 2,000 entries in exchange. It stays, and now covers `readable` and `writable` too: a node may have settings of its own,
and at a site with one account nothing else keeps a copy of the root key, or `.ssh`, from a kernel. It can only hide more.

## What it costs

Sandboxes with and without the rule were started in turn, 200 of each, in an unoptimised build on a loaded machine. These are medians.

| | without | with |
| --- | --- | --- |
| a new sandbox, once for each slot and job | 10.34 ms | 10.59 ms |
| a start of `/bin/true` in it, once for each chunk | 1.73 ms | 1.75 ms |

A `chmod` that the node carries out took 0.2 ms there.

Programs cannot mount, so they cannot start containers of their own. Those that the site's wrapper starts go without Landlock. Before Linux 5.19 Landlock forbids every move between folders, so it is not used there.
