# A late copy of a submission brought back a removed job

**Found by** the outside test of the core.

**Seen.** A submission was held up on its way to one gateway, and repeated through another. After the job had been removed the first copy arrived, and the job ran again.

**Cause.** A submission was recognised only by its job's name, which `remove` frees.

**Fix.** Each submission has a random `SubmissionId`. The catalog remembers those of the last 4,096 removed jobs, and the leader refuses them. The leader also remembers the submissions that only attached to a job. It forgets those when the lead changes, so a late copy of one of them can still start its job if both a removal and a change of leader overtake it.

**Test.** `a_late_copy_of_a_submission_does_not_bring_back_a_removed_job`, in `crates/core/scheduler/src/replica/tests/requests.rs`.

**Cost.** Up to 40 kB in a snapshot. `JobSpec` and the catalog each have a new field, which older builds drop, so the protection is whole once all hosts are upgraded.
