# Gateways witness the log

A job was done at two replicas of three, both were restored from backups, and `fetch` knew no such job. [No rule of the replicas can notice that](bugs/two-restored-disks-lose-a-done-job.partly.md).
If the backups were from before an election, the gateways ignored the scheduler's lower term, and accepted jobs never ran. Neither case said a word.

The gateways have seen the later state. An alarm stops the whole consortium, so it must never be false.

| what a gateway compares | verdict |
| --- | --- |
| Raft's term | A deposed leader has a lower one too. And a restored log holds an election, which may reach the same term again. |
| The log's index | A restored log grows past it, perhaps while the gateway is away. |
| The next job's number | Each new scheduler moves it on to its clock, so it never seems to go back. |
| **A tenure and a count within it** | Chosen. A tenure is named by that number from the clock, so it is not repeated, and the log keeps where each of the last 256 has ended. |

**Why it cannot be false.** A gateway learns only of applied commands, which are committed. The leader judges a doubt only once a majority has confirmed it, by a request that it made after the doubt had come.
Raft then guarantees that it has applied every earlier commit. No clock or timeout takes part. A gateway's file may lag or be missing, since any earlier state is as true.
The simulator asserts in every run that no rollback is noted, and restarts gateways with lagging files.

**The first idea** was that each gateway asks after each election, which would have cost every failover a round trip. A directive carries the last three tenures instead, and only a gateway that has missed more must ask.

**A miss.** The command that begins a tenure was at first counted in the one that it ends. A restored log that had lost exactly one command then seemed whole. A lab test that loses one submission showed that in one run of two.

**The alarm is in the log,** so restarting the gateways does not clear it. Only the authority's `accept-rollback` does, or disks that have the state.

**Going on** needs two more things. Gateways take the scheduler's term even if it is lower than one that they have obeyed. And nodes ignore a site's leader of a lower epoch than they have followed, so all epochs jump to the tenure's number.

A log's first tenure excuses all earlier ones. So a new consortium in old folders, a refounded log and an upgrade raise no alarm.

**What is left.** The data is still gone. For about one round trip after the restored replicas elect a leader, they answer as if nothing had happened. A gateway that lies can stop the consortium until the authority accepts.
