# A job that cannot run gives way

**The problem.** A job whose survey's site was down, or which waited for a policy's hours, kept its model on the gateways. Where those had room for one model, every other job waited beside idle nodes for as long.

| option | |
| --- | --- |
| Drop the model whenever a job stalls | Most stalls are short and in nobody's way, and a model takes minutes to spread. |
| Start the job again through the log, as a reader does that is in its repair's way | It gets a new number, and a job that has saved most of its chunks would have to be resumed. |
| Let a gateway evict a stalled job's files | Hosts, relays and other sites read them there, and each would need a way to recover. |
| **The scheduler has the sites close the job** | Chosen (`withdrawal.rs`). They do that already when a job ends or a leader resigns. The replicas keep what is saved, and the job is admitted again like a new one. |

That happens only once another job has lacked room at a gateway for ten seconds. Two jobs of which neither can run would push each other out for ever, so each withdrawal doubles that time for the job that suffered it.

Partials that the job's nodes had not uploaded are computed again. A new scheduler does not know of a withdrawal, and decides anew.
