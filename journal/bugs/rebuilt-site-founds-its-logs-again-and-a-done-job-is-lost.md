# A rebuilt site founded its logs again, and a done job was lost

**Found by** the outside test of the operator's tools.

**Seen:** A destroyed site was rebuilt with `revoke`, `init` and `up`. Both of its replicas started from a founding log, under their predecessors' identities, and helped to elect a leader that lacked a done job.

**Cause:** `up` founds a log if the membership shows that the replica has joined only once. A new gateway has only the charter, and admitted the replicas before it had heard the old gateway's record.

**Fix:** The charter now lists every joining of a first replica that the root knows of, and `up` counts those too. The root learns of them from the gateway through which it gives the order to revoke. A first set-up that is interrupted and repeated still founds the log. If that gateway had never heard that the replica joined, the charter cannot show it.

**Test:** `a_rebuilt_site_founds_no_log_although_its_gateway_has_heard_from_no_other` in `testing/system/tests/operator/setup.rs`.

**Cost:** The charter has a new list, `founder_joining`, which older builds pass over.
