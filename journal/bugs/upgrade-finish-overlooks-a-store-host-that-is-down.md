# `upgrade finish` overlooked a store host that was down

**Found by** an independent test of operators' steps.

**Seen:** The version was raised, and the host was shut out when it came back.

**Cause:** Only gateways and replicas were expected to answer.

**Fix:** So are the membership's store hosts.

**Test:** `a_sites_operator_adds_a_store_host_hears_of_its_loss_and_dismisses_it` in `testing/system/tests/operator/stores.rs`, through `upgrade status`, which has the same list.

**Cost:** None.
