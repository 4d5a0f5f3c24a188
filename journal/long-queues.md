# A long queue and a long history

## The problem

With 2,000 trivial jobs queued by one user, 8 of 10 calls by another were refused and a replica stopped voting. The time for a job trebled over 6,000 finished
ones. Reading the code showed why: every applied entry rebuilt the set of all blobs, a job was found by scanning all names, every 128 entries rewrote the whole
snapshot, and each queued job had a place in the scheduler, a folder on every replica, and a line in every directive.

## The options

| | for | against |
| --- | --- | --- |
| Make each part of the scheduler incremental | no new state | dozens of loops, in the scheduler, the reducers and the sites' leaders, and every later change must keep to it |
| A fixed window of active jobs, decided in the catalog | no extra entries in the log | no number suits both six cores and 50,000; a window full of stalled jobs blocks the rest |
| **Lines in the catalog, from which the leader activates jobs as the scheduler admits them** | the scheduler is unchanged, and sees only what could run soon | a user's 33rd job starts one round trip of the log later |

A line is one user's jobs of one priority and one set of needs, since only those wait for each other. History is kept out by indexes that are rebuilt from the
entries, so the snapshot's format did not change. A snapshot over 1 MiB is rewritten only once the entries since are half its size.

## Snapshots

The catalog of 110,000 jobs is 36 to 53 MB, and encoding it took about 0.8 s on a busy machine: twice an election's patience. Entries are now shared (`Arc`), so that the replica copies
the catalog cheaply and encodes the copy on another thread. Only the snapshot that a new member needs is still made at once.

## What was measured

A first profile showed the leader running the scheduler after every single event, so it now runs once for all that are waiting.

Three replicas alone, with instant links and disks, take 0.15 to 0.25 ms for a job from the 10,000th finished one to the 100,000th.

`scripts/long-queue 400 10000 90000` ran once on three real sites with 36 slots and round trips of 20 ms, on a machine with a load of 100 to 200 on 32 cores. The history is 90,000 cancelled jobs and
400 finished ones, because finishing 100,000 would have taken an hour there. The times are another user's, and include starting the command.

| | `status`: median, worst | `submit` | refused |
| --- | --- | --- | --- |
| while the first 10,000 are submitted (257 a second) | 0.12, 0.24 s | 0.21, 0.32 s | 0 of 92 |
| while the ninth 10,000 are (232 a second) | 0.16, 0.59 s | 0.21, 0.96 s | 0 of 82 |
| 10,000 queued behind that history | 0.10, 0.23 s | 0.15, 0.29 s | 0 of 150 |
| the 20 s after the scheduler is killed, twice | 0.10, 0.45 s | 0.15, 0.40 s | 0 of 370 |
| while the queue drains (32 a second, every result right) | 0.52, 1.52 s | 0.92, 2.17 s | 0 of 314 |

Two other batches had one `submit` each of 1.03 and 1.59 s. A replica's peak memory was 620 MB.

## Resuming a million files

It took 218 s. With a thousand files to a question it took 119 s, against 23 s to submit them, on the busy machine. Each file's export was resolved twice, which is about twenty
system calls, and the client sorted two million paths to find that none had changed. Removing both showed no gain: in the next run, at a load of 100 to 200,
`submit` took 35 s, and `resume` was refused after 189 s because the gateway did not answer in time. So that guess was wrong or not enough, and the target is missed.
In the first run the holder's gateway had used 177 s of processor time. A profile of it during `resume` is the next step.

## What is left

An event still costs in proportion to the *active* jobs, which is probably what slows the calls while a queue drains. The next step is to run the scheduler only for the jobs that an event concerns.

`resume` lists the files as `submit` does, and then reads every one, so it cannot be as quick. It could read only the chunks that the kept partials cover.
Trusting stamps instead would be quicker still, but would keep the work of a file that was rewritten without a trace.
