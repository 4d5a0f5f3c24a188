# Results were called lost, and replicas recovered, while store hosts were down

**Found by** an independent test of the stores.

**Seen:** After a stop of all hosts, the store hosts came back last. `upgrade wait` passed, `dismiss` returned at once, and `doctor` advised users to remove their jobs.

**Cause:** A replica said that it lacked a blob whose hosts were away, or had yet to reread it. So all denied it, and a lost blob holds up no recovery.

**Fix:** While a store host is neither in touch nor revoked, its replica answers that it does not know. A blob that its unread pieces cover is answered as unverified. Lists of kept work name the hosts that are away, too.

**Test:** `nothing_is_lost_while_a_store_host_that_may_have_it_is_away_or_has_yet_to_read_it` in `crates/core/scheduler/src/replica/tests/copies.rs`.

**Cost:** A file that is truly lost is not called so until every dead store host has been dismissed, which then takes `--abandon-results`.
