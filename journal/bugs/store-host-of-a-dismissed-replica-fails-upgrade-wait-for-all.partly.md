# A dismissed replica's store host failed `upgrade wait` for all

**Found by** an independent check of clients' records.

**Seen:** `upgrade wait` and `doctor` failed for as long as the host ran.

**Cause:** They took its lack of a replica for a replica that had not recovered.

**Fix:** Both pass over the store hosts of a site that has no replica. **Left:** a site that still has another replica must dismiss the host.

**Test:** None in the project: the script that showed it was run again.

**Cost:** None.

**Also seen** by `upgrade-waits-for-the-store-host-of-a-dismissed-site`, which now holds. The store host of a dismissed site is listed as "no answer" by `upgrade status` until it is dismissed by name.
