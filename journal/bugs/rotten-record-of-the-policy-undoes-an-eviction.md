# A rotten record of the policy undid an eviction

**Found by** an independent test of clients' records.

**Seen.** After a restart of a site's only gateway, an evicted job ran there again.

**Cause.** The evictions were in one file, and a damaged one counted as none.

**Fix.** There are two, and a start mends either from the other.

**Test.** `an_eviction_outlasts_damage_to_each_record_in_turn`, in `crates/runtime/daemon/src/gateway/site/policy_file.rs`.

**Cost.** Two more syncs for each edit or eviction. Evictions are still lost with both files, or with the home.
