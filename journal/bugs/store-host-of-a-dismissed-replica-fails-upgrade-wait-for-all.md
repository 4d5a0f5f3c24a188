# A dismissed replica's store host failed `upgrade wait` for all

**Found by** an independent check of clients' records.

**Seen:** `upgrade wait` and `doctor` failed for as long as the host ran.

**Cause:** They took its lack of a replica for a replica that had not recovered.

**Fix:** Both pass over the store hosts of a site that has no replica. A replica's dismissal also revokes the running store hosts that serve it, which covers a site that keeps another replica.

**Test:** `a_store_host_has_its_sites_ports_and_no_room_without_inodes_and_leaves_with_its_replica`.

**Cost:** None.

**Also seen** by `upgrade-waits-for-the-store-host-of-a-dismissed-site`, which now holds. The store host of a dismissed site is listed as "no answer" by `upgrade status` until it is dismissed by name.
