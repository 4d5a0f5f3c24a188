# Store hosts that were dismissed at all sites at once took every result with them

**Found by** an independent test of the stores.

**Seen:** Three sites each added a store host and dismissed the old one, at the same moment. All three commands exited with 0, the old hosts were wiped, and a done result was gone.

**Cause:** `dismiss` looked at the scheduler's status and then revoked the host. Nothing recorded the intent, so each command counted on the copies that the others were about to give up. The host was also cut off before its pieces were copied.

**Fix:** `dismiss` first marks the host as leaving in its site's record. Its replica then reads it, but neither counts nor fills it. The command waits until the replica has acknowledged that, then asks all replicas afresh, and revokes the host once all is safe without it. See [the design](../a-host-stops-counting-before-it-leaves.md).

**Test:** `results_and_kept_work_outlive_the_dismissal_of_all_store_hosts_at_once` in `testing/system/tests/site/stores/operators.rs`, and the tests in `crates/core/scheduler/src/copies/tally.rs`.

**Cost:** The command waits while the host's pieces are copied within its site, which takes room there. That replaces a copy across the links. Running jobs make again what the host had, as before.
