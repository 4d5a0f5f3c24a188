# A waiting job of a chain asked for allocations for ever

**Found by** an independent test of the guards.

**Seen.** They idled, left, and were asked for again.

**Cause.** The backlog counted the chunks of every open job.

**Fix.** A waiting job counts for nothing, and a lease only for the slots that it lacks.

**Test.** `no_nodes_are_asked_for_a_waiting_job_nor_at_once_by_a_new_leader`, in `testing/system/tests/operator/policy.rs`.

**Cost.** Nodes are asked for only once the earlier job has ended.
