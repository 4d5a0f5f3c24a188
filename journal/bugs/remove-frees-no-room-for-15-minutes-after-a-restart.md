# `remove` freed no room for 15 minutes after a restart

**Found by** an independent test of the stores.

**Seen:** After a rolling restart a job was refused, with the advice to remove old ones. A minute after all were removed, it still was.

**Cause:** Every blob that is found at a start may be an upload, and so got an upload's lease.

**Fix:** That lease ends once the log is seen to name the blob.

**Test:** `a_result_that_was_found_at_a_start_goes_with_its_job` in `crates/core/scheduler/src/replica/tests/blob_store.rs`.

**Cost:** None. A result that was removed while its replica was down still stays for those 15 minutes.
