# A job lost its kernel during a long upload

**Found by** the outside test of the core.

**Seen:** A model took over 15 minutes to send. The job was accepted when its kernel had been dropped, and never ran.

**Cause:** The replicas keep an upload for 15 minutes. Nothing renewed that, or checked it.

**Fix:** While a client prepares a job, it renews the leases of all that it has sent every minute. Should that fail, the scheduler [refuses the job](job-accepted-with-a-removed-result-as-model-never-ends.md).

**Test:** `an_upload_is_kept_for_as_long_as_its_client_renews_it` in `crates/core/scheduler/src/replica/tests/copies.rs`, and `a_kernel_is_renewed_for_as_long_as_its_model_is_being_sent` in the client.

**Cost:** A new request, `KeepUploads`. An older scheduler cannot read it, and the client then carries on without.
