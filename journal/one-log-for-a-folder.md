# One log for a job's folder, and a clock on the messages

**The problem.** Ranks that wrote their own parts of one file kept 1 record in 6. They need NFS's guarantees over links of up to 150 ms,
a checkpoint that is cut at each rank's own point, and no crossing for an open. [The design](../docs/design/shared-folder.md) is the outcome.

## Who orders the changes

| option | why not |
| --- | --- |
| the replicas' log | consensus for each `creat`, for a state that a restart throws away |
| one server that nodes ask, as in NFS | each part of each path costs luanda 150 ms |
| leases on folders, recalled when another site wants one | no trip for a private folder, but a recall for each file when all ranks write to one, and several logs to cut |
| no order: merge the sites' changes | `O_EXCL`, `mkdir` and `rename` must fail for all but one rank |
| **one sequencer, and a mirror at each site** | chosen. A change to names costs one trip |

These were argued, and only the last was built.

## What a close waits for

The first plan was that `close` returns when every site has heard of it: two crossings or more for each file, at rank 0 too. The second was to
hold back a site's outgoing messages until then, which makes a solver that appends to a log pay in every step. But the guarantee is only about
what follows a *message*, and every message between sites passes two site proxies. So they carry a vector clock, and the reader waits, if anybody does.
It costs 8 bytes a frame.

Milliseconds, the median of ten calls, on `halvard.toml` with rank 0 at bergen. The machine had four times more work than cores, which the small figures show.

| call | at bergen | at luanda |
| --- | ---: | ---: |
| create; delete; lock and unlock | 1.2; 0.9; 1.2 | 154 each |
| write and close | 0.4 | 0.5 |
| open and close; look for a missing file | 0.6; 0.3 | 1.1; 0.3 |
| open, append and close, again and again: at first | 1.9 | 155 |
| the same, now | 4.2 | 3.7 |

The wrong guess was that a site could simply wait for its own changes to come back in the log before it describes a file, since that would be rare.
It is what every program does that reopens its log or its scratch file. A site's unanswered changes are sure to follow all that its mirror has, so it now
applies them to a copy of the inode. That moved the time stamps from the sequencer to the writer's site: otherwise a file's time would change while `tar` reads it.

## Where the bytes go

They stay on the writer's node. To send them to the gateway would bound a site's scratch files by one disk and one interface, and to send them on at
`close` would make scratch files leave their site. The price is that a reader waits for them, so a site reads ahead: by a quarter of what has been read, and at the
submitter's site, where they are bound anyway, by the whole file. 60 ranks that wrote 200 MB, which rank 0 then read, took 2.57 and 2.68 s against 2.25 and 2.05
for `MPI_Gather` on the same loaded machine.

Checkpoints send only new bytes. At first each kept every pack that it used at all, so one line of a log held on to a dead restart file of 32 MiB, in each checkpoint. Packs that are
under half used are now made again.

## Traps

- Linux tells of the end of an `flock` only after `close` has returned, so a rank that locks after a barrier could find the lock still held. HDF5 does just that. A refused `flock` therefore waits a second first.
- A thread that waits on its own process's FUSE mount cannot be killed. The rank launcher reads a program in the folder through its own calls, never by its path.
- The sandbox's limit on a file's size would have ended a rank that writes at offset 400 GB of a shared file. Only what a node stores is counted.
- A mapping's page must be compared with what Linux was given, not with the file as it is now, and beyond the file's end too. Otherwise another site's new bytes look like this one's old ones.
- The sandbox made each mount's place just before that mount, and so looked at an earlier mount that nobody served yet. Labs under `/tmp` never showed it, since there a place is only a `mkdir`.
- Pieces had no checksums at first, and three bytes changed on a node's disk reached the user with exit 0. They now have one for every 16 KiB, kept in memory.
- Each name in a listing is an inode of its own, so a write through one of the user's hard links missed the other. It is now refused: the other names may be anywhere.
- Only files that an argument named by a full path were hashed. Once ranks worked at the user's own path, `in=../model` or a link out of the folder reached
  another site's file of that name, with exit 0. Any name that leads out of the folder is now hashed.
- Before Linux 6.6 a write through a descriptor that bypasses the cache leaves the old pages there. This was found by reading, and no such kernel has been run.
  The fallback, which writes through the cache, was forced on a newer one for the folder's tests.

## Seen and left

- FUSE's pass-through would give a node's own files at the disk's speed, but needs root. A program that does little but write is slower than on a plain disk.
- Nodes ask their gateway for every name that could change. To cache them would need a recall from each node before a `close` returns. [That came later](a-fast-folder.md).
- A mapping that changes every few bytes of a large file makes as many extents, and over four million fail the job.
