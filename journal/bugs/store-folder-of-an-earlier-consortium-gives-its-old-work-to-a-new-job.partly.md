# An earlier consortium's store folder gave its old work to a new job

**Found by** an independent test of the stores.

**Seen:** A trial consortium was given up, and its store hosts' disks were used in a new one. Half of the new job 1's result was the old job 1's.

**Cause:** A folder was bound only to its replica's name, and a partial only to its job's number.

**Fix:** A log host or a store host notes in its folder the root key's fingerprint, and every joining of a replica or a store host that it knows of. It refuses a folder with data whose note has none of these in common with its membership. Neither kind would do alone: the root may be replaced, and a site that is rebuilt while cut off knows of no joining but its own. **Left:** a consortium that is founded anew with the same root key passes for the old one. And a folder of an earlier release has no note, and is taken as it is at its first start.

**Test:** `a_store_hosts_folder_serves_its_successor_but_no_other_consortium` in `testing/system/tests/operator/stores.rs`.

**Cost:** One small synced write at a start, if hosts have joined since the last.
