# A site's leader enforces its policy

## The problem

A site's operator could not limit visitors, or end a visitor's job there. That was the first reason not to join.

## Who enforces it

| | for | against |
| --- | --- | --- |
| The scheduler, from the site's signed record, as an earlier draft did | closing a site to a job is like draining it | a site that is cut off cannot free its own nodes, and an eviction needs a majority |
| **The site's leader, which reports fewer slots** | it needs nobody. The planner has no new input: a barred job sees a site whose nodes have gone | a job's description reaches a site that will not run it |

Ranks are placed by the scheduler, so reports carry the terms and what ranks hold under them. The gateway checks again as it starts them, and at each change.
Chunks and ranks draw on one cap. A job under a cap queues no chunk ahead on a node, since a queued chunk starts in whichever slot comes free.
Work that is over a limit stops at once and is not left to finish: an operator who writes `07:00` wants the nodes then, and a chunk may take hours.

## One file, several gateways

With a file for each gateway, a change of leader would open the site whenever one had been forgotten. So the latest edit on any gateway is copied to the others.
The file names commands, so a gateway never accepts one that is sent to it. It fetches it, directly, from an address in the charter.

A file without `[[allow]]`, or one that has gone, is a mistake and not an open door. An edit counts once it has stood for 0.2 s, since editors truncate first.
Of 26 variants of a sample file, as editors and other systems save it, 12 were read alike and 14 refused with their line. None was misread.

## Nodes on demand

| how the leader counts its allocations | against |
| --- | --- |
| It remembers what it has submitted | a new leader would exceed the cap |
| The command lasts as long as the allocation, as `sbatch --wait` does | the same |
| It knows each batch system | one more parser for each |
| **The site gives a second command that lists them** | a wrong one could hide them all, so a submission that `list` does not show is a failure, and backs off |

The leader asks the scheduler for the backlog every two seconds, and only at sites that have an `[[allocation]]`. So directives carry nothing new.

## What failed

The test of a change of leader failed twice in 20 runs. It killed the old gateway as soon as one node had heard of the new one, and if the other had not,
the site had a core less. A third job then queues behind the two that the policy holds up, as it should. That also showed that such a node has no way back, which `renew --through` now gives.
