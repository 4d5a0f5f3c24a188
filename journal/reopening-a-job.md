# Reopening a job

**The problem.** A repair, a resumption and two kinds of new start each chose which fields of a job to carry over. Five wrong answers came of it: each kept old work, and dropped the evidence of what had made it.

Only the last option was built. The others fail by argument.

| option | against |
| --- | --- |
| Drop the repair in the one place that forgot to | Ends two of the five. A failed repair still destroys its job |
| Compute every output again at any loss | One lost site costs the whole job |
| Make a repair a job of its own | It needs an id, and `status`, `cancel` and `remove` must then treat two jobs as one |
| **One `reopen`, and a repair keeps the job as it was** | The catalog has a second description while a repair runs |

**An old log must replay to the same numbers.** A job's number is a count of the admissions before it. In a log of 0.5, a failed repair may be followed by its resumption. Restoring the job
would make that entry do nothing, and every later entry would then name the wrong job. So the new behaviour has a new entry, `Repair`, and `ComputeAgain` does what it did.

**A failed repair fails its readers only when they ask again.** One whose site has come back meanwhile goes on.
