# After a dismissal, a lost file held up recovery for ever

**Found by** the review of the fixes for saved results.

**Seen.** A replica had once been dismissed, and later every copy of a result was lost. All replicas stayed "recovering", `upgrade wait` failed, and `status` did not name the job.

**Cause.** A file is called lost only once every replica has answered a roll call. The roll had every replica that had ever joined, and a dismissed one never answers.

**Fix.** The roll leaves out a replica whose dismissal is complete. One that has only lost its vote is still asked, since it may have the only copy.

**Test.** `a_dismissed_replica_is_waited_for_only_until_it_is_cut_off` in `crates/core/scheduler/src/replica/tests/copies.rs`.

**Cost.** None.
