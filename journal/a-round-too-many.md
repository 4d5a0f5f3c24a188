# A round too many

**The problem.** Two batches of eight equal shots had been split 5/1/2 and 2/3/3 over sites with two slots, one and one. Either takes three rounds where two would do.

**Those splits did not come again.** On real processes, nine warm batches of eight 2 s shots were all split 4/2/2, and only the cold first one was 4/1/3. That was on an overloaded machine, with kernels that sleep.
In the simulator all of 24 batches were 4/2/2, but nine of them still took three rounds: one of the first site's nodes ran three shots while the other stood idle.

**The cause.** Each batch has other shots, so it is a new survey, and nothing is remembered of its paces. Its first plan takes a chunk to last 30 s. When a site's first chunk ends, the site holds that chunk's real time against the plan's,
concludes that the job has many rounds to go, and queues a second chunk on the node that has just come free. A queued chunk counts as started, so no plan can move it, and its site looks as if it had run dry.
That could give the uneven splits too, but it was not shown.

| option | why, or why not |
| --- | --- |
| Remember paces by program, and not by survey | Python's jobs all have one program, whatever their function. |
| Queue nothing while the plan is a guess | A large job of short chunks would idle until its second plan. |
| Tell sites that no time is left, while the plan is a guess and the job has at most eight chunks a slot (6cb55692) | Every batch then took two rounds. But sites judge stragglers and uploads by that time too, and the second run of `few-rounds` went from 1.11 floors to 1.20. |

**It is still open.**

## An urgent chunk between two full sites

A site preempts for a job that has waited there for 10 s. The plan moved the only chunk of an urgent job to the other full site every 5 s, so in the simulator it was saved after 15 to 20 s.
A job that outranks some other is now moved between full sites only once it has had the time to preempt, and is saved within 12 s. A site with an idle slot still gets the chunk at once.
