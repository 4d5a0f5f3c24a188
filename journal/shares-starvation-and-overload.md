# Shares, starvation and overload

What [the site leader](one-leader-on-slots.md) had left undone. "Before" is 876f060. Every real run was correct, and
was made on a machine that was busy with other work, before the cost model's later changes were merged.

## An urgent job's last chunks

**The problem.** Beside sixty endless jobs, the audit saw an urgent job's last chunks get no slot. The simulator showed
why. The job preempted, ran the 32 chunks that it had been assigned, and paused until the plan gave it the rest. The
endless jobs took the slots back. Since neither site then started the last seven chunks, the scheduler moved them to the
other every 0.45 s, and each move set the ten seconds back to zero.

**A wrong guess** was that the endless chunks had been preempted twice and were immune. They had not, but fixing only the
clock would have led there: each pause would have cost them one of their two preemptions.

**The choice** (`leader/starvation.rs`). The wait adds up across pauses. A job that has preempted holds as many cores as
it has lately used, and jobs of lower priority leave those free. Holding them until the job ends would leave a site idle
for as long as its links held that job up. This was reasoned, not measured.

**Not found.** The audit also saw 39 long chunks fail to fill sixteen slots afterwards. That did not recur in the simulator, or
in one real run of the old code, which passed the whole part. The simulator has a test for it, which never failed.

## One step of priority

Counted by site, the simulated queue gave about 2.0 at five sites and 0.9 at Luanda. Its links are full, so its slots go
to whichever chunks arrive, and links serve all jobs alike. The guess that the share went in the gap between two jobs was
wrong. The measure also counts the last half second, in which the favoured user has too few chunks left. That costs about
2%, and the measure was left as it is.

Sharing the links by weight would mean relaying one user's chunks over the others' links. Instead the scheduler corrects
each weight by the integral of what its user has lacked everywhere, by at most 1.25 either way (`scheduler/balance.rs`).

| | before | after |
| --- | ---: | ---: |
| simulated, six seeds | 1.84 to 1.87 | 1.93 to 1.97 |
| real, a fifth of the bytes on links a fifth as fast | 1.80 | 1.89, 1.89, 1.93 |
| real, full size, at a load of 130 on 32 cores (1.6 and 1.8 floors) | not run | 1.17, 1.24 |

In the last row the processors were the limit, and shares of slots decide nothing while slots are idle. The full size on
a quiet machine has not been run. A first form took its time constant from the chunks that were running, and so corrected
faster in one job's turns than in the other's: one slot then gave 1.37.

## Overload

`salt` at thin 10 on six busy cores, with every fetch and upload logged. The suspect had been reading ahead, but about
three quarters of the bytes were partials. Each is as large as six chunks, and is copied to four replicas.

| | shrink | floors | surveys | partials: early, or cut off by a move | fetches, for the chunks that had to cross |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 160 | 11.1 | 5.77 | not counted | not counted |
| before, apart from the two changes above | 160 | 9.0 | 4.48 | 836, 1,114 | 18,868 for 9,821 |
| first form | 160 | 6.3 | 2.18 | 61, 456 | 12,918 for 9,616 |
| as it is | 160 | 5.9 | **1.40** | 82, 156 | 9,341 for 8,435 |
| | 80 | 4.5 | **1.44** | 70, 220 | 9,072 for 8,442 |
| | 20 | 2.6 | **1.44** | 56, 286 | 9,145 for 7,421 |

- **Moves.** Paces swing, and each plan undid the last in blocks of 1 to 32 chunks. A job now has a budget of moved blocks,
  beyond which a site that runs low steals one large block (`scheduler/stealing.rs`). The first form checked the budget only
  after a plan's moves, and still emptied a site that the plan had no use for: one hiccup moved 130 blocks.
- **Early saves** were spaced by time, from a pace far above what the site really did. They now need a number of chunks too.
- **Reading ahead** of a full window of needed fetches was asked for again at full priority a moment later. It now waits.

In the simulator, paces that change eightfold each second gave 4.38 surveys and now 1.35, at 1.31 and 1.32 floors. The
price: `salt`'s first run went from 1.035 to 1.052. Forty random nights stayed at 1.07, and the uneven ones with costly
stretches went from a mean of 1.182 to 1.193. The four constants of stealing have not been swept.

## The review

It took up to 92 ms with 24,000 nodes. Deadlines in a heap would serve silence, but the slots, ages and stragglers depend on
the job's present pace, so each would need an index of its own. Instead each event takes a slice of 2,048 entries, and
a small site is still reviewed at once. Only two events then took over 4 ms: 5 ms at the job's start, and 13 ms at its end,
which tells every node. The leader's part of a core went from 24% to 25%.

These still grow with the site: a job's start and end, the sets of ranges in a report, preemption, and placing a chunk on
several nodes. At a site larger than a slice each node's account is asserted, but the totals are not.

## A node that is kept for a wide chunk

It now backfills: a chunk may start if 1.6 times its expected time ends before the wide one is expected to fit. A seed
found at once that a chunk on several nodes must not.

Another seed, 2000000292, then put a job's only chunk on a node that had all but stopped. With nothing timed, nothing said that
it was late. A job with at most three running chunks now attempts them again after 30 s. It does not beside failing nodes,
where that helped them to condemn a good chunk.

## The constants

`RUNS_LEFT` is merged with `LAST_ROUNDS`, and `MOST_ATTEMPTS` is gone. `FAIRNESS_ROUNDS` was removed and put back: without it one
pool of six slots gave 1.79 for a step of priority. `SLICE` and `UNTIMED_PATIENCE`
are new, so there are 20 again. `JITTER` stays, since the simulator has none of the noise that it is for. So does `SHORT_CHUNK`: at
zero, real chunks of 0.1 s would wait for their loading, and without a bound long chunks would be tied to nodes. The timeouts
have still not been swept.

## Details, as of release 0.5

### Your share

Slots are shared by user before job. Users who have work get equal parts, however many jobs each has
queued, and what one cannot use goes to the others. An operator can [weight a user](../docs/guide/operating.md), or cap
their priority. A chunk counts for the resource of which it takes the most: one that needs half of a
node's memory counts as half of its cores.

`--priority N`, from -8 to 8, doubles a job's share for each step, against your own jobs and other users'.
It raises your share only as far as that job can use it.

Shares hold for the consortium as a whole. If full links keep your chunks from one site, you get up to
about half as much again at the others. They matter only while every slot is busy. The cores of your
MPI ranks count in your share, so your chunks get only what they leave of it.

Each user has a queue of their own, of up to 20,000 open jobs, highest priority first and then in order:

| | starts |
| --- | --- |
| a job with more chunks than there are slots | when at most one other such job of yours, of the same priority and needs, is running. The second gets an eighth of the first one's share, and all that the first leaves at its end |
| a smaller job | while your small jobs that are running could not fill the consortium twice. If more than four users have jobs waiting, each runs fewer, but at least one |
| any job beyond your 32nd | while your running jobs' broadcast files come to no more than 4 GiB, up to 1,024 jobs |

A job that waits for an input that is out of reach yields its place.

### Preemption

A job that has had chunks ready, and less than its share of a site, for ten seconds takes slots from jobs
of **lower priority** that are over their share. Their youngest chunks are stopped and run again later.
That is not a failure, `logs` tells of it, and no chunk is preempted more than twice. Jobs of equal
priority wait for chunks to end. MPI ranks are never preempted. They wait for the chunks on their nodes, but stop one
that may hang: one that is far overdue or whose job has no timing yet, once they have waited for 30 s and for longer than it had run before.

The ten seconds add up across pauses in which the job has no chunk at that site. The slots that it wins are
kept for it until it has left them unused for 10 to 20 s, so a pause does not restart the preempted chunks.

A speculative attempt, which is a second run of a chunk that is late, at its own site or another, makes way at once for any job that
is short of its share.

### Jobs of different shapes

Chunks of different jobs share a node as long as they fit. When a wide chunk is due a turn, a node is kept
for it. Meanwhile that node takes only chunks that should end before the wide one fits. A job that fits on no node is refused with exit 2, and told
what the nodes lack. If some site has not been heard from, or no site has a node yet, it waits instead.
For `--nodes`, a site counts with the most nodes that it has ever had at once, less those that were revoked.
For five minutes after the only nodes that fit have left, as for a restart, the answer is exit 3: try again.

A host that [cannot isolate users](../docs/guide/operating.md) runs one user's work at a time, and changes hands when
its chunks have ended.
