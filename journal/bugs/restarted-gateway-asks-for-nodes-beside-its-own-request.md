# A restarted gateway asked for nodes beside its own earlier request

**Found by** `no_nodes_are_asked_for_a_waiting_job_nor_at_once_by_a_new_leader`, which failed once at a load of 200.

**Seen:** A site's only gateway ran `submit` five seconds after its last process had, so it could pass `max`.

**Cause:** It dated its last `submit` by the batch script, which lay in the folder that every start empties. The test usually ended just before the second review, at which nodes are first asked for.

**Fix:** The script lies in the data folder itself.

**Test:** The same, in `testing/system/tests/operator/policy.rs`. It now waits for four reviews, and not two.

**Cost:** Up to a minute without new allocations after such a restart.
