# One user filled the replicas for good

**Found by** the outside test of the known limits.

**Seen:** A user filled the replicas with a cancelled job's work, and was revoked. Others' jobs were refused, with the advice to remove results that were not theirs.

**Cause:** Only its owner could see or remove a job that had ended.

**Fix:** `queue list --ended` shows what the replicas keep of each such job, and `queue remove` removes it. The same operators may as for `queue cancel`. Nothing is removed unless somebody asks, so there is still no quota.

**Test:** `operators_see_and_remove_what_a_revoked_user_has_left_on_the_replicas` in `testing/system/tests/operator/queue.rs`.

**Cost:** An operator can now remove the results of their site's users. Two new operations, which an older gateway or scheduler does not answer. The log's entries are as before.
