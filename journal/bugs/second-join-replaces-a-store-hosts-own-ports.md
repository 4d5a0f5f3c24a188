# A second `join` replaced a store host's own ports

**Found by** an independent test of the reserves and renewals.

**Seen.** `join --again` put the site's in their place.

**Cause.** The fix that gives store hosts their site's ports laid those over the host's.

**Fix.** A replica's or a store host's own come first.

**Test.** `a_store_host_has_its_sites_ports_and_no_room_without_inodes_and_leaves_with_its_replica` in `operator/stores.rs`.

**Cost.** None.
