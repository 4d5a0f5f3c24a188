# More users than slots

**The problem.** On six emulated sites of eight slots, 200 users offered 10,000 jobs of one second, in shares that fall as one over their rank. Under one job ended each second, where the slots allow 48.
The scheduler grew by 11 MB a second to 2.1 GB, submissions were refused with exit code 4, and a minute after the load had stopped it had not recovered. `gridspan bench jobs burst` is that load.

**The cause** was a circle. Each user could start several jobs, so about a thousand had started on 48 slots. Every started job is in every round, directive, report and list of holdings, and gathers samples while it waits.
A job that had waited for a second was then planned, and opened at every site. Its end brought up to 100 kB of samples into the log. All of these messages shared one queue with Raft's.
So the loop fell behind, jobs ended more slowly, and more of them were planned.

## What was changed

| change | why |
| --- | --- |
| **Turns** (`scheduler/turns.rs`). Jobs start until they are twice the slots. The next is that of the user who has lately had least. | It bounds all that follows by the slots, and not by the users. |
| In a crowd a small job stays at its site: for 30 s if it runs, and 5 s if it waits. | A plan for one job does not know the others' queues, and cost 11% of the scheduler. |
| **Samples stay out of the log** (`replica/samples.rs`). They go to the other replicas once, as a message, and into a file. | Ends are small, and a snapshot no longer has 64 jobs' charts. |
| **An inbox** (`replica/inbox.rs`) keeps one report of each gateway and one list of each replica. Raft has its own queue, and the scheduler runs once for all the entries that a batch has committed. | A slow loop no longer makes more work for itself. |
| Holdings, reports and directives bring only what has changed, between whole ones. | Each of a job's events sent a list of all jobs. Decoding them was 12 to 15% of the scheduler. |
| An append has at most 48 KiB, and larger messages wait in line (`large_messages.rs`). | An append of over 64 KiB was dropped, in silence, while another was under way. |
| The last answer to a wait brings the job's reads. | The client asked for them next, which took 80 of a job's 490 ms. |

## Who goes next

| option | against |
| --- | --- |
| One started job for each user | It gave 12.4 jobs a second on a busy machine, and grows with the users. A newcomer waits behind one job of each. |
| The oldest job, up to a limit | One user's thousand jobs would come before everybody's first. |
| A virtual clock, as in fair queueing | A user whose jobs cannot start holds the clock back, and every newcomer then has unbounded credit. |
| **Core-seconds that fade within a minute, over the user's weight** | Chosen. It needs no entry in the log: a new scheduler begins with all users equal. |

A limit alone would break three things that worked. Each has an exception, and `slots/many_users.rs` and `slots/shares.rs` hold them.
A job of higher priority must reach a site to preempt, so each priority has its own limit. Jobs that all wait for a few GPU nodes must not keep out one that needs none. And one user's long jobs must not keep another below her share.

A job counts as one chunk, however many it has. Counting its whole demand would let three middling jobs hold all the slots while 197 users waited.

## Measured

On a quiet machine of 32 cores, with release builds. The users are at one site, and the scheduler is wherever the election put it. Every result of the new build was checked.

| the burst | jobs ended a second | largest replica | a newcomer's tiny job: median; slowest |
| --- | --- | --- | --- |
| 0.6.0, once: 5,258 accepted in 21 s, then watched for 20 s | 26, falling to 7 | 477 MB, growing | 1.1 s; 1.3 s, of 10 |
| now, all 10,000, once | **40.8** | **400 MB** | **0.9 s; 9.3 s,** of 67 |
| now, 1,500 jobs, twice | 40.2; 40.2 | 103; 102 MB | 0.5 s; 3.5 s, of 12. 0.9 s; 3.4 s, of 9 |
| goal; aim | 38; 45 | 500; 200 MB | 3 s; 1.5 s |

The first row was driven by a C client, which stopped submitting after 20 s. On the quiet machine 0.6.0 fell less far than on the busy one where the problem was found.

While the queue lasted, 42.0 jobs ended a second. A slot is held until the log has its job's reads, so a job of 1 s takes it for about 1.13 s, which allows 42.5.
**The newcomer's slowest job misses the goal, and the cause is not known.** The long run had one change of leader, and 122 turns of the replicas' loops of over 100 ms, up to 0.52 s.

| jobs of one chunk from 100 threads, alternately | a second | median, ms |
| --- | --- | --- |
| 0.6.0 | 81; 87; 84 | 1,124; 1,068; 1,086 |
| now | 104; 100; 107 | 894; 932; 849 |
| now, with the lab's disks in memory | 119; 116 | 786; 808 |
| goal | 300 | 333 |

**That goal is missed by far.** A job alone took 490 ms on these links, before the last change in the table: 80 to confirm the leader, 95 to submit, 130 to run and enter its reads, 95 to end, and 90 to ask for its reads.
So 100 threads cannot pass 250 a second until a trip is removed. Under load a job takes 220 to 270 ms on its slot and 250 to 290 from its result to its end, and 19 of the 32 cores are busy.
A node spends 54 ms of a core on a job, of which 38% is the examination of its reads. The scheduler's thread is half busy. With 300 threads the rate was 115.

**Each change by itself** was measured only in part, since builds were scarce:

| | |
| --- | --- |
| Before this work, on a busy machine: few samples alone; and with one started job a user | 7.6; 12.4 jobs a second, against 0.5 |
| Turns alone, 2,000 jobs, on a machine at five times its cores | 24 a second and 200 MB; all ended |
| All but the changes in reports and directives, and the reads in the last answer; 1,500 jobs | 40.1 a second, against 40.2 with them. They gained nothing here |

## What was not built

**A thread for Raft.** The scheduler reads the catalog that Raft applies entries to, and learns a proposal's index at once. Two threads need two catalogs, or a log that applies nothing itself, and the simulator would not see their races.
With a short queue the loop passed 100 ms once in a run. With 10,000 jobs it did so 122 times. The likely cause is the snapshot, which encodes every job, and is Raft's own work: a thread for Raft would not help, and encoding on another would.
A replica now logs each such turn.

**Whole messages remain** for planned jobs in directives, and every 150 ms in reports. Their number is bounded by the turns.

## Wrong guesses

- That lists of holdings were most of what the scheduler decoded. With only their changes sent, decoding fell from 14% of its time to 11%.
- That the scheduler limited the rate of tiny jobs. Round trips and the nodes' work do, as above.
- That an urgent job preempts wherever it is. One of one chunk, with two full sites to choose from, was moved between them every 5 s, and so never starved at either for the 10 s that preemption needs. [It now stays](a-round-too-many.md#an-urgent-chunk-between-two-full-sites).
