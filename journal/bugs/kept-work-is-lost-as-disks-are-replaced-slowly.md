# A stopped job's kept work was lost as disks were replaced

**Found by** the outside test of the core.

**Seen:** Each replica in turn got an empty disk, long after the last had recovered. None of a cancelled job's 21 chunks was left, and `status` still said "21 saved".

**Cause:** Partials were copied only while their job was open or being salvaged. A replica counted as recovered without them.

**Fix:** The log says how many chunks a stopped job has kept. Every replica rereads and syncs those that it has, and copies the rest from the others. It has recovered only once it has them all, or every other replica has answered and has no more. So `status`, `doctor`, `upgrade wait` and `dismiss` wait for kept work as they do for results.

**Test:** `a_stopped_jobs_work_outlives_every_replicas_disk_and_a_hung_one_holds_up_nobody` in `testing/system/tests/replicas.rs`, and `a_replica_has_recovered_only_once_it_has_all_the_kept_work_that_is_left` in `crates/core/scheduler/src/replica/tests/copies.rs`.

**Cost:** Kept work takes room on all replicas, and not only on a majority. It is copied with the links' spare capacity, and reread at each start but not in between. A replica may now ask another for its list of partials; one of an older build is neither asked nor waited for. No file's format changes.
