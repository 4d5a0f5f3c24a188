# One job's endless chunk, and the job beside it

**The problem.** All the tests were run nine times side by side, each on its own two cores. Twice, a job of eight trivial chunks stood at
seven for a quarter of an hour, until I ended it. No answer was wrong.

**How it was found.** The labs were still up. Another job had one chunk that waits for the test to release it, and all six nodes were running that
chunk. A straggler is run a second time at its site, and offered to other sites, which do the same. The short job's last chunk had been
bound early to a busy node, and so waited behind the endless one. It counted as a straggler too, but no node was left to run it again.

With hundreds of nodes at a site, two lost nodes go unnoticed. On a few, one costly or hung chunk stops every other user.

| option | why, or why not |
| --- | --- |
| at most three runs of a chunk in all | Not built. A consortium of two nodes would still be taken. |
| never give a second run a site's last idle node | Not built. A hung node at a site of two would then hold its job for ever. |
| stop the older run, for a job that has no node | Not built. A costly chunk could lose its head start again and again, and never end. |
| stop the second run, once it too is overdue | Chosen. The first run keeps its progress, and a second run that is about to succeed is left alone. |

A chunk that waits behind another job's overdue one is also taken back, so its job does count as having no node. Neither rule can
fire while there is one job, so a night is as it was.

**Evidence.** `second_runs_of_a_chunk_that_never_ends_make_way_for_another_job` waits its 120 s in vain without the change, and passes in 3 s with it.
My first version of it waited for all six nodes to be taken, and mostly failed there: a third site joins in only by a race.
Taking a chunk back has no test that provokes it every time; the test that hung meets it by chance.

**The first mend had a hole, which the audit found** (`sharing`, 3 of 3 tries at 4d79123). "Overdue" was judged by the job's pace at the site. A new leader has
timed none of its chunks, and a job that is down to an endless one never gives it any. So with no pace, every run now counts as overdue (42eded6).
That alone would open another hole: the new leader cannot tell which run was first, may keep a hung one, and without a pace would never start a second again.
It therefore remembers the run as owed. I did not have the nodes tell a new leader their pace, since those that knew it may be dead.

**Left.** That debt is forgotten if the leader changes once more; a hung run is then helped only by another site. A site's only node is not freed, since its leader does not know that another site runs the same chunk. Where every
site has one node, one job's endless chunk can still hold them all.
