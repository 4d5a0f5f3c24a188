# A table for every job

**The problem.** [The tables at full size](where-the-time-goes-at-full-size.md) took three scripts, a benchmark kernel that writes its own records, and a sampler on every machine. A user's job had none of those.
The report that it did have counted a slot as computing from the moment at which its leader gave it a chunk. So it could not see the wait that made `inversion` take 6.5 floors, in which nodes had chunks and were fetching tiles.
In a trial with two of three sites four times slower, which cost 11.2 s, its first cause was "other jobs' shares", at 0.4 s. There was no other job. With reclaimed shots, which cost 28 s, it blamed missing nodes for 2.1 s.

## Where the figures come from

| option | cost while nobody asks | why not, or why |
| --- | --- | --- |
| Counters in each site's report, and in the job's samples | every report and every job's record grows, with 10,000 jobs open | It survives restarts. But a byte on a gateway belongs to no one job, and reports are what overloads a scheduler |
| Prometheus | none | Nodes have no page, and a user has no server |
| Logs, as the scripts used | a line for each fetch | They must be collected from every host |
| **Each daemon keeps its own history, and a report asks all of them** | an atomic addition for each read and write; a reading of `/proc` every 1 to 5 s; 90 kB | A daemon that has gone is missing, and is named |

Only the last was built. Gateways already kept every attempt for `gridspan chunks`, so the slots' time needed one new thing: a node's statement lists the attempts that still run.
That gives both the chunks of a job that has timed out and the work that was lost with a node. A gateway sums the attempts up, and its answer grows with its hosts and not with the chunks.

**The history** has 256 readings. Dropping every other one, or spacing them by age, would blur a job of a minute into the idle hours around it. So the reading goes that lies nearest to the line between its neighbours, for its age.
In the unit test a job of 60 s is still exact after five idle hours.

## Wrong guesses

- "Other jobs' shares" was not a rounding error. It took 7.6% of a lone `inversion`, since a leader counts its idle slots at a review and its busy ones at the report. A job that is alone now has no such row.
- A site cannot be called slow for being slower than the fastest: the league's sites differ by 2.2 times by design, and the floor allows for that. The threshold is 2.5, and `--against` shows smaller changes.

## Checks

On a small `inversion`, the table's cores for each gateway agreed with the lab's own count to the hundredth, and the first starts with the kernels' own records to about 0.2 s, on a busy machine.
