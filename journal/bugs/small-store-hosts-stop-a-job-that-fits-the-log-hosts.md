# Small store hosts stopped a job that fitted the log hosts

**Found by** an independent test of the stores.

**Seen:** A job was accepted on the log hosts' 400 MB, and waited for ever on the store hosts' 60 MB.

**Cause:** A replica reports the larger of its two rooms, but sent a job to the store hosts for good if its result alone fitted them.

**Fix:** A job and its tiles go to the store hosts only if they have the room that the job reserves, or more than the log host. A partial goes to the log host if the store host that it was dealt to could not also combine it, and has less room.

**Test:** `a_job_that_is_too_large_for_the_store_hosts_goes_to_the_log_host_if_that_is_larger` in `crates/core/scheduler/src/stores/tests.rs`.

**Cost:** None.
