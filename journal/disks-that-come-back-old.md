# Disks that come back old

**The problem.** Raft assumes that a replica remembers what it acknowledged and how it voted. A
restored disk breaks that silently. The design's answer is that every restart asks four of five
replicas, and takes up the latest log and the highest term. Working it through showed that this is
not enough, in two ways. Both were found by reasoning, before any code ran.

1. **An acknowledgement outlives the disk.** A acknowledges an entry, is rolled back, and recovers
   from B, C and D, which have not received it yet. Then B receives it. The leader counts itself, A
   and B, and commits with two copies. A, C and D can now elect a leader without it.
2. **So does a vote.** The one replica that did not answer may be a candidate in a term that nobody
   else has heard of. "The highest term among the answers" does not cover A's vote for it.

**Options.**

| option | why not, or why |
| --- | --- |
| Require the leader among the answers, as Viewstamped Replication does | There is no leader when all restart together. |
| Never vote in the highest term plus one | My first guess. It is wrong: pre-votes do not raise the voters' terms, so a candidate can be any number of terms ahead. Fixing that costs a lost election after rolling restarts, and does nothing for 1. |
| Make the answerers move to a higher term | Closes 1, but every restart of any replica unseats the scheduler, and 2 still needs a bound. |
| A new identity at every start | Needs a leader to change the members, so it cannot restart all together. |
| **Crash vectors** (Michael, Ports, Sharma and Szekeres, 2017) | Chosen. Closes both, and unseats nobody. |

Each start is a new *life*, which the answerers sync before they answer. Every message carries all
the lives that its sender knows, about 12 bytes a replica. A leader that learns of a new life forgets
what the old one acknowledged, and a candidate gives up its count. `lives.rs` has the argument.

**What goes with it.**

- A torn write must not look like a rollback, or one power cut would be five old disks at once, and
  damage must not look like a torn write. So the log's file has a seal that moves only after the
  records are synced. That is two syncs an append; a night has about three appends.
- An empty disk's old identity is removed first, and the new one added after. Four voters with a
  majority of three are no worse than five with one dead, and a restart then needs only three answers.
- With three replicas, a restart while one is gone waits for ever. That follows from the rule, so
  there are two ways out for an operator (`docs/design/faults.md`).

**Evidence.** 12,000 random storms of about a minute each in virtual time (lost, late and doubled
messages; kills, pauses, partitions, old and empty disks, all restarting together) committed 3.8
million commands with no divergence, stale read or failure to settle. With recovery switched off, the
scripted rollback loses a commit; that test is kept.

Three planted bugs show what the tests can see. Taking one answer too few diverges in the seventh
storm. Counting an old life's acknowledgements, and not spending the vote, both got through 300 storms:
they need coincidences that chance does not supply, so each has a scripted test that catches it.

The tests' first run found one real bug: a snapshot was reported to Raft as applied before it was
synced, which stopped any replica that was sent one.

## Details, as of release 0.5

### Every start is suspect

A disk cannot tell that it is old. So after a restart a replica neither votes nor answers
until it has fresh answers from four of five replicas, itself included (three of three, three of four).
If it has that many only by counting others whose disks may be old too, it waits for every voter.
It takes up the latest of their logs and the highest of their terms, and counts its vote in that term
as spent. Whatever it said before the restart stops counting. Meanwhile it says why it waits, in its
log and to any user who is refused:

```text
this replica waits: it has restarted, so its disk may be old, and it needs to hear from 1 more of …
```

A restart of the process alone is the exception. With each write, a replica notes the log's length and checksum in the machine's memory
(`/dev/shm/gridspan-log-*`). If that mark matches at a start, the disk is not old, and the replica waits for answers for only three seconds.
A machine that has restarted has no mark, and nor has a new container. A mark counts for only a minute after its replica last ran.

A snapshot of a machine **with its memory** takes the mark back too. Such a mark is too old by the clock, and a replica that has heard of a later start
rejects it. But a restored machine's clock may be old as well. So after going back to such a snapshot, reboot or
`rm /dev/shm/gridspan-log-*` before the replica starts. Never go back to a snapshot in which the replica's process is running.

The price is in availability. **With three replicas, one whose machine restarts while another is gone waits,
and so the cluster does.** With five, that takes two gone, or one gone and two machines that restart together. Use five.

A replica whose log is missing or fails its checksum draws a new identity. The leader removes the old
one, sends the new one the log, and only then lets it vote. An empty disk never founds a cluster. `gridspan up` prepares a first replica's
log only as it redeems that replica's first invitation, which serves once. By hand it is `gridspan replica --found`.

### Recovery

A replica votes as soon as it has the log, so that a restart holds up nothing. It has recovered only once it has also verified its copy of
every result, checkpoint, accepted job's file and stopped job's kept work that was saved before it came back. It rereads those that it finds on its disk, and copies the rest.
Until then `gridspan status` says "not yet recovered" and how much is left, `doctor` exits with 1, `upgrade wait` waits,
and `gridspan_replica_recovered` is 0.

A replica asks the others about each file that it lacks. If only one site has it, the copy goes before other bulk traffic.
If every replica has answered, with or without a vote, and none has it, the file is lost: `status` names its job to the owner, `doctor` reports it,
and it no longer holds up a recovery. Nor does kept work that no replica has, which `resume` computes again. A dismissed replica that is out of reach is not asked for it.

Results come before kept work. A replica copies kept work only into the room beyond the results that it lacks and a further 1 GiB, or half of a smaller disk.
It recovers without the rest if a majority of the voters, at two sites, have that, and its log names the job. Otherwise it uses that further room too.

### Results

A job is done when its result is synced and hashed on a majority of replicas at two sites or more, and
the log has then committed the hash. The other replicas copy it afterwards, with the links' spare
capacity. A result is kept until `gridspan remove ID`, or until its `--keep` has passed.

An MPI job's sites each store their own files of a checkpoint or a result, and a client uploads its job's files. Neither is taken at its word.
Before the scheduler writes the entry that names the files, it asks the replicas. Each file must be synced and verified on a majority of all the
voters, in reach or not, at two sites. Answers from before a restart or a change of voters do not count. Replicas that lack a file which
the entry waits for copy it at once. If that fails, an MPI job restarts from its last checkpoint, and a submission is refused.

A new job's file that the log names already, such as another job's result, need only be present. The replicas keep an upload for 15 minutes,
and its client renews that every minute until it submits the job. A replica of a build that cannot be asked counts as having the files.

Each megabyte of a copy has a checksum, which is checked before it is sent. A fetch that meets a bad
block or a dead replica carries on from the same byte at another. A missing or damaged copy is
replaced when a read finds it, at every start, and by a scrub that rereads 2 MB a second.

A job belongs to a user's name, at whichever site. So the same user can fetch it from another site
when their own is gone.

A replica keeps 512 MB of its disk free for the log, and refuses partials and results beyond that. Whatever it writes is reserved first. A
job whose result is known not to fit is refused when it is submitted: without `--windows` it needs room for three times the result, or twice if it has one chunk or one site. If the room runs out later, the job
waits, and `gridspan status ID` says so.
If the log cannot be written or synced, the process stops.

### How this is tested

- `crates/core/consensus/src/tests`: the production log in virtual time, with scripted attacks and random
  storms. `GRIDSPAN_SEEDS=0..10000 cargo test --release -p gridspan-consensus storms` runs more.
- `crates/runtime/wal/tests/log.rs`: every torn append, every truncation, and a flipped bit in every byte.
- `testing/system/tests/replicas.rs`: real processes, with empty, old and damaged disks.
