# Stalled jobs, and sites' counts under a new scheduler

Both came from [the audit](earlier-audits.md). The options were weighed by argument, and only the chosen
ones were built. Each has a script in `testing/simulator/src/chaos/tests.rs` that failed before.

## A job that cannot progress kept its place

32 jobs run at once, and two large ones of each user, because each keeps its files on every host. Jobs
whose input was out of reach could fill those places for ever.

| option | |
| --- | --- |
| Close a stalled job at the sites | Throws away its model, which took minutes to spread, and its unsaved partials |
| Just stop counting it | The next in the queue probably reads the same site. A long outage would begin them all |
| **Stop counting it, and begin no job whose input's site is out of touch** | chosen |

A job is stalled after 3 s with no chunk in any node's hands, while a site that it needs is gone or some
site says what it waits for. The scheduler cannot foresee that a job needs a dead *host*, so such jobs
do begin, and only 96 stalled jobs yield. When their input returns they all run, beyond the usual 32.

## A new scheduler forgot who had computed what

It asked the sites' leaders, who may have died with the old one.

| option | |
| --- | --- |
| Tell every leader all the counts | Lost in a cut of all power, which is where the audit saw it |
| Label each partial with its site | Exact only while the partials last, and it changes the reducers and their format for a report |
| **Log what is new, every 2 s, in one entry for all jobs** | chosen. Nothing waits for the entry |

**It is not exact.** A site that is lost together with the scheduler loses up to 2 s of its count, and
so all of a shorter job's. The result does not depend on it.
