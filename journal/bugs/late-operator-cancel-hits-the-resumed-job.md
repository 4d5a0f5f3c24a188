# An operator's late cancellation hit the resumed job

**Found by** the outside test of the known issues. Its script was `late-operators-cancel-hits-a-later-job`.

**Seen.** A `queue cancel` was held up by packet loss, and given again. The user resumed the job, and the first attempt then arrived and cancelled it.

**Cause.** The operation named only the user and the job's id.

**Fix.** The queue's listing, which the command reads first, says which number the next job will get. The cancellation spares that job and all later ones.

**Test.** `an_operators_late_cancellation_spares_a_job_that_was_resumed_since`, in `crates/core/scheduler/src/replica/tests/requests.rs`.

**Cost.** `Queue` and `Operation::Cancel` each have a new field, which older builds ignore.
