# `resume` dropped the kept work while its store hosts were away

**Found by** an independent check of clients' records.

**Seen:** The store hosts with a failed job's partials were restarting. `resume` exited with 0, and all was computed again, although no disk was lost.

**Cause:** A replica gave the partials of the hosts that were in touch as its whole list, and to resume a job removes what was not listed.

**Fix:** A list names the store hosts that are away. If there are any, and the lists have fewer chunks than the log says were saved, the gateway refuses and names a host. The user can try again once that is back or dismissed, or submit the job anew. A series goes on without its last job's partials, which are only a cache.

**Test:** `a_job_is_not_resumed_without_the_work_of_store_hosts_that_are_away` in `testing/system/tests/site/stores/operators.rs`.

**Cost:** Such a `resume` waits for the hosts, or for their dismissal.
