# One log for a job's folder, and a clock on the messages

**The problem.** Ranks that wrote their own parts of one file kept 1 record in 6. They need NFS's guarantees over links of up to 150 ms,
a checkpoint that is cut at each rank's own point, and no crossing for an open. [The design](one-log-for-a-folder.md) is the outcome.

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
- Nodes ask their gateway for every name that could change. To cache them would need a recall from each node before a `close` returns.
- A mapping that changes every few bytes of a large file makes as many extents, and over four million fail the job.

## Details, as of release 0.5

### Names and bytes

The **sequencer** puts every change in one log, and each site applies that to its **mirror**. A look-up, an `open` or a listing is
answered from the site's mirror. The first look into one of the user's folders puts its listing in the log too, so all sites see one version of it.

A change that can be refused (create, link, rename, remove, lock) waits for the sequencer. A write cannot be refused. It goes to a file on the
node's own disk, and at a close, a sync, a lock, an unlock, a change of length or a checkpoint, or after a second, that file becomes a **piece** and never changes again. The
log then says which stretches of the file are in the piece. Pieces are checked whenever they are read, and damage restarts the job. A gateway's copies are in its store, and a damaged one is fetched again. An append has no offset until the log gives it one.
With `O_DSYNC`, which MPI-IO is given, and through a mapping, each write that reaches the rank launcher is published at once.

A reader fetches a piece by the block, through its site proxy, which keeps a copy and reads ahead. Bytes that have been overwritten or deleted
go back to the disk as soon as no checkpoint can need them. So a node that removes a file which it has open first copies other nodes' pieces of it.

The user's own files come the same way, and then go down a **tree** of the site's nodes, which each joins at its first long read. A node asks its parent
first. The parent answers from memory if it has the block or is about to read it, and otherwise the node asks the site proxy. So a block that all read at about
one time leaves the gateway twice. A parent admits only a caller with its random key, which the site proxy tells its children.

### Why a close crosses no link

NFS makes `close` wait for the server, because it cannot see the message that follows. Gridspan carries that message. Each site numbers what
it sends to the sequencer, and the tunnels and the fences carry a vector clock of those numbers. A site that has been shown a clock answers no request about the folder
until its mirror has caught up. Messages themselves are never held.

Within a site, messages do not pass the gateway. So there `close` does wait, for the site proxy, and nodes cache no names that could change.
A job on one node lets Linux cache them all.

Linux keeps a file's pages from one `open` to the next only if the file's version is the same, or the job is on one node. Write-only descriptors bypass that cache, but not
before Linux 6.6, where such a write would leave the old pages in it.

Linux answers `..` and `getcwd` without asking the mount. So the move of a folder returns only once each other node that knows it has looked up its new path, which makes Linux move its entry,
and has checked in `/proc` that no process has it in the old place (`rank_launcher/folder/moves.rs`). If two nodes move each other's working folders at once, neither can, and the job restarts.

### Mappings

Linux writes a mapping back in whole pages, whose other bytes may be another node's. The rank launcher remembers where the bytes that it
gave to Linux, or that were written through its cache, came from, and records only those that differ.

Millions of separate runs would take minutes to record. So after 131,072 between two syncs a node **joins** them, with the unchanged bytes between, and tells the sequencer
what it had read there. If another node has written there meanwhile, the job fails and names the file (`folder/joins.rs`).

A stale page would hide a store that puts its old bytes back. So a sync or a close that follows stores **recalls** their range: it waits until every other node has dropped
those pages (`site_proxy/folder/recall.rs`). Plain writes are recalled too, but only from the nodes that may have the file mapped: the one that made it, and those that have told
all sites before they opened it for reading and writing. Only these closes cross a link.

A second after a stop, a node gives up its ranks' waiting calls, so that they can die. It still takes the pages that Linux writes back as they do: until none has come for 30 s, or for 30 s in all after a cancel.

### Checkpoints and the result

A checkpoint is the log up to a **cut**. The site proxy of rank 0 makes each one (`site_proxy/cuts.rs`):

1. Every node publishes its open pieces, and from then on publishes each write before it returns. The log has what one rank did before what another did in answer, so any start of it is now the folder at one instant.
2. Once the log has all that the nodes have published, the sequencer appends the cut.
3. Every node marks what its ranks have printed, and goes back to holding writes.

In `gridspan_checkpoint()` each rank does the first step for itself, and the cut is made when the last has arrived. With restart files, the folder sees the real writes: a node
announces the first change to such a file to the sequencer and waits for the answer, and reports the close that ends it. From those and the log, `folder/arming.rs` decides:

| the cut is | when |
| --- | --- |
| armed | the restart files are finished. Under `--checkpoint-on` all nodes then publish, so that the log shows what exists |
| fired | a change is announced that begins the next ones, or that touches a file of `--restart-files` |
| spoiled, and not made | another change has overwritten or removed what existed when it was armed |

A cut lists the files that have grown since it was armed. A restored tree remembers them, and the result names those whose next change was an append.
With restart files, `$GRIDSPAN_CHECKPOINT` is a folder of the tree that no other lists. Otherwise each node copies it at the call.

A checkpoint is then saved in four steps:

| | what happens | where |
| --- | --- | --- |
| 1 | Each site makes the checkpoint's tree from its mirror. | `folder/mirror.rs` |
| 2 | It hashes its own ranks' new bytes into **packs** of 32 MiB, and tells the sequencer what went where. A pack that is mostly unused is packed anew. | `site_proxy/folder/saving.rs` |
| 3 | The sequencer has the user's site confirm that no file which was read has changed (if that site stays silent, the result names the files and exits with 5), and writes the tree with packs in place of pieces. | `folder/saving.rs` |
| 4 | The replicated log names those blobs, each site stores its own on a majority of replicas, and the log seals them. | `scheduler/gang` |

The result is saved in the same way when the ranks finish, fail or are cancelled. It lists the paths that differ, and holds every changed
file whole, so it needs nothing of the user's. If the old bytes of such a file can no longer be read, the result holds what the job wrote to it, which is delivered beside it with exit 5. If it wrote nothing, or a folder that has moved cannot be listed, the job fails and names it.
The original is then kept and named, and the job's other removals are made. A job that cannot restart has its last checkpoint for a result. That holds none of the user's bytes, so the same rules apply to the files that it had changed or moved.

### Delivery

One rule holds at every instant, through errors and kills. Bytes of the user's go only if, once moved aside, they are verified to be what the job replaced or removed,
and only once their successor is durable. Whatever else is displaced is kept and named, with exit 5. The code is in `crates/api/client/src/mpi/folder/commit`.

| stage | what happens |
| --- | --- |
| prepare | Protected folders are opened. A probe shows that each folder can be reached by a rename from a **shelf**, a private folder on its file system. Every draft is put on its shelf. That of a file which has only moved is a link to the user's own, and is downloaded only if no link can be made. |
| apply | Each path is compared again, and its draft is exchanged with what is there. What is replaced or removed goes to the shelf, under a name that says what it must be in order to go. New names come before removals, unless both may be spellings of one name. |
| settle | The folders are synced. A file on a shelf is dropped if nobody has it open for writing and it has the expected inode, time and length. Otherwise it is put back, or beside its successor. |

A journal in the job's state folder tells the next attempt what differed at first, which folders were opened, and which conflicts were found.
Writers are found by a lease, or in `/proc` where Linux grants none. A writer on another machine that shares the file system cannot be seen.

### What it costs

| a rank | waits for |
| --- | --- |
| reads one of your files | the blocks that it reads. Each enters a site once, is passed on between nodes that read it at about one time, and stays in [its cache](../docs/guide/large-jobs.md#run-a-survey-again) for the next job |
| opens a file, or looks for a missing one | its own site's gateway. Only the first look into a folder crosses a link |
| writes, closes or syncs | its own node's disk and its gateway. The bytes leave the site when another reads them, or when they are saved |
| syncs or closes a file after stores through a mapping | a round trip to all the job's other nodes |
| first at its site, opens for reading and writing a file that its node has not made | a round trip to the other sites |
| syncs or closes after writes, other than appends, to a file that other nodes have made or have opened so | a round trip to those nodes |
| creates, renames, deletes or locks | a round trip to the site of rank 0 |

A file that is deleted before the next checkpoint never leaves its site. Still, thousands of small scratch files are faster in `$TMPDIR`.
What a node's ranks have written stays on its disk until the job ends, and counts as their scratch space.
`scripts/time-folder` measures all this on an emulated consortium, and [the design](one-log-for-a-folder.md) has the reasons.
