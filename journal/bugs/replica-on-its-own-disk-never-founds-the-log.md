# A first replica on a disk of its own never founded the log

**Found by** the outside test of the operator's tools.

**Seen:** An empty disk was mounted at `replica-data` before the first `up`. Every `up` exited 0, and three replicas never had a scheduler.

**Cause:** `up` founded the log only if the data folder did not exist.

**Fix:** It founds the log if the folder has none. As before, it does so only at a first replica's first joining.

**Test:** `a_first_replica_founds_the_log_on_a_disk_of_its_own_and_after_an_interrupted_joining` in `testing/system/tests/operator/setup.rs`.

**Cost:** None.
