# A queued job is a row in the catalog

**The problem.** On six emulated sites, 641 open jobs of 100 users took more than a core of the scheduler, and calls were refused. Every event ended in a walk over all open jobs, on the thread that sends the log's heartbeats.
Reading the code showed more: each entry of the log also walked all *ended* jobs, on every replica, to find a name, the blobs, the stopped jobs and the records to trim. Every 128th rewrote the whole catalog.
And each user could have twice the consortium's cores admitted, so 200 users would have put 2,400 jobs in every directive.

## The options

| | for | against |
| --- | --- | --- |
| Dirty sets in the scheduler and the reducer | no new entry in the log | Every replica still opens a folder and a partial set for each queued job, and a new scheduler must learn which were running. |
| The catalog starts jobs by a fixed rule | no further write | The rule cannot know the cores or the stalls, and its constants could never change, since logs are replayed. |
| The leader marks a job as queued, and a later entry starts it | All other code sees only started jobs. Admission stays the scheduler's. | One more write for such a job, shared by all that a round starts. **Chosen.** |

While fewer than 128 jobs are started, a new one is started as it is accepted, so a quiet consortium pays nothing.

## What each part does

- **Indexes** (`catalog/table.rs`) by name, owner, state and blob. They are not stored, so old snapshots open unchanged. Reading one that lags panics.
- **Lines.** A round looks only at the first of each line of like jobs. One line a user would have been simpler, but a job whose input is out of reach, or a large one, would then hold up that user's others.
- **Many users divide what is admitted.** Dividing by all users would starve one with many small jobs beside 199 with one each, so only those with jobs waiting count. One who gets more slots than that may grow.
- **Rounds and plans slow down** beyond 16 jobs, by 0.3 ms and 20 ms a job. The scrubber reads the catalog once a pass, and not at every entry. A large catalog is compacted less often.

## What was measured

Six emulated sites of eight slots, 40 ms apart, on an idle machine of 32 cores. Old and new builds alternated three times. The new one also carried small results in the log, which is not merged and which only the last row can feel.

| | before | after |
| --- | --- | --- |
| of 10,000 long jobs from 200 users, accepted when they kept asking for 25 s | 1,076; 1,000; 981 | all, each time |
| another user's `status` after that, s | 8.5; 9.5; 8.8 | 0.12; 0.11; 0.11 |
| times that a replica lost its leader | 2; 0; 0 | 0; 0; 0 |
| one-chunk jobs a second from 100 clients, over 8 s | 32; 35; 30 | 39; 30; 37 |

So the rate, whose goal is 300, has not moved, and its slowest job still takes over 3 s. The guess that the walks limited it was wrong, and what does has not been found.

In the simulator, five users queued 600 jobs of four one-second chunks on 24 slots. Each had over 80% of an equal share, and a newcomer's job and an urgent one were saved within 5 s.
Over 90% of the slots were busy from 5 s after the scheduler was killed. `slots/queue.rs` keeps a smaller copy, since that one took over five minutes of a core. The parts were not timed one by one.

## A wrong guess

That the scrubber could always wait for its next pass. A repair that failed just after its blob was named was then forgotten, and a unit test showed it. It now reads the catalog first.

## What is left

Every *started* job still costs each event and each site something: its directive and report are whole and not deltas, it is opened at sites that get no chunk of it, and it has a linear program, which was 23% of that simulation.
Queued MPI jobs are still walked, and so are waiting clients. A user whose jobs all have different needs has as many lines as jobs.

## `--keep` counts by the log's clock

Expiry by the wall clock would let one wrong clock destroy results. A leader's own timer would start again at each election, so 30 days might never pass. Each leader therefore moves a clock in the log on by the time that it has led,
at least every five minutes while some result is to expire. It is late by up to that much for each change of leader, and never early.
