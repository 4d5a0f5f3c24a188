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

MEASURED

## What was not built

**A thread for Raft.** The scheduler reads the catalog that Raft applies entries to, and learns a proposal's index at once. Two threads need two catalogs, or a log that applies nothing itself, and the simulator would not see their races.
THREAD

**Whole messages remain** for planned jobs in directives, and every 150 ms in reports. Their number is bounded by the turns.

## Wrong guesses

- That lists of holdings were most of what the scheduler decoded. With only their changes sent, decoding fell from 14% of its time to 11%.
- That the scheduler limited the rate of tiny jobs. See above.
