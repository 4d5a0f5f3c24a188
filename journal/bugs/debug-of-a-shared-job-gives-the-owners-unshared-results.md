# `debug` of a shared job gave out its owner's other results

**Found by** an independent test of the guards.

**Seen** A colleague got an unshared result, chunk by chunk.

**Cause** It asked only for the job's status.

**Fix** `debug` is for a job's owner, and one check, `release`, comes before held bytes go to any client.

**Test** `held_bytes_reach_only_their_owner_and_only_where_their_export_allows`, in `testing/system/tests/jobs/chains/stages.rs`.

**Cost** Up to two more requests for each file.
