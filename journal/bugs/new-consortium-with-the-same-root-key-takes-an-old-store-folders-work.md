# A new consortium with the same root key took an old store folder's work

**Found by** an independent test of the stores.

**Seen:** A cancelled job's cells were in the result of the new consortium's first job.

**Cause:** A folder passed if it shared the root key with the membership.

**Fix:** A store host's folder must share a joining of a replica or a store host. The key alone serves only while the host's home knows of none at another site, as when a site is rebuilt while cut off.

**Test:** `a_store_hosts_folder_serves_its_successor_but_no_other_consortium` in `operator/stores.rs`.

**Cost:** None.
