# A small job behind a night

**The problem.** The first run of `gridspan bench queue` showed two things that no single night could.
A job of eight chunks, submitted during a night, started after 29 chunk times: when the night ended. And a
user with twice the others' weight had 0.253 of the chunks, just as they did.

**The wrong guess** was the weights in `fairness.rs`. They were right, and were often never compared. A
node is given its next chunk shortly *before* it finishes the present one. A job near its end declines
such a node and waits for an idle one, so that its last chunks start at once. Beside a long job no node
is ever idle. So every small job, and every job's tail, starved; 20 jobs ran in three waves.

| option | |
| --- | --- |
| keep the node free for the job that is furthest below its share | not built: the node would stand still while it loads, and for good if that job's chunk went elsewhere |
| if any job would take the node now, let every job bid as if it were idle | chosen: the chunk starts when the node's present one ends, which is as soon as it could. A job that runs alone behaves as before |

`bench queue workloads/night.toml --shrink 100 --thin 50 --seed 1`, one run each on a very busy machine:

| | all 20, over the sum of floors | the share of the user who is due 0.4 | a small job starts after |
| --- | --- | --- | --- |
| before | 1.105 | 0.253 | 29 chunk times |
| after | 1.084 | 0.335 | 1.3 to 1.5 chunk times |

The share is still short of 0.4. The likely reason, which was not tested: every job with a chunk ready
gets one node before any gets two, and these sites have 6 to 15 nodes for eight jobs.
