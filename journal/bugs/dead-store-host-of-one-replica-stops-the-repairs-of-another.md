# A dead store host of one replica stopped the repairs of another

**Found by** an independent test of the stores.

**Seen:** At a site with two replicas, the one without store hosts copied no large result while the other's store host was dead.

**Cause:** A log host waited for all of its site's store hosts, since the membership does not say which replica each serves.

**Fix:** It notes in its folder each host that joins it. At a site with several replicas it waits only for those, and nowhere for one that is leaving.

**Test:** `a_replica_does_not_wait_for_the_store_host_of_another` in `testing/system/tests/site/stores/operators.rs`.

**Cost:** At such a site, a log host that has lost its disk may copy for itself what its absent store hosts have.
