# Replicas that were restored one at a time lost a done result

**Found by** the outside test of the operator's tools.

**Seen:** Each replica in turn came back from a backup, or on a new host, and the next went only once `status`, `upgrade wait` and `doctor` said that all was well. In the end no replica had the result.

**Cause:** A replica votes as soon as it has the log, and copies results later. Only `dismiss` looked at that, and it counted copies that had not been read since the start. The leader also kept a replica's last report across its restart, and did not always notice a restart from a backup, which repeats a count.

**Fix:** A replica has recovered once it has verified every blob that the log had named when a replica last restarted, or the voters or their leader changed. Earlier reports are void. `status`, `doctor`, `upgrade wait`, `dismiss` and the metric `gridspan_replica_recovered` go by that. A replica asks the others about each blob that it lacks. It copies one that only one site has before other bulk traffic. It calls a blob lost only once all have answered, and that blob then holds up no recovery. [The partials of stopped jobs](kept-work-is-lost-as-disks-are-replaced-slowly.md) came later.

**Test:** `a_replica_that_votes_without_its_results_is_not_shown_as_recovered` in `testing/system/tests/replicas.rs`; the last three tests in `crates/core/scheduler/src/replica/tests/copies.rs`; `the_leader_notices_every_restart_from_the_same_backup` in the consensus crate.

**Cost:** After any restart, `upgrade wait` and `doctor` wait until the replica has reread its results, so a rolling upgrade takes that much longer. Urgent repairs slow running jobs. Replicas have three new messages, which they send only to builds that know them. No file's format changes.
