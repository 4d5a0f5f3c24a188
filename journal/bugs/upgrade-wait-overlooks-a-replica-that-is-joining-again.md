# `upgrade wait` could overlook a replica that was joining with an empty disk

**Found by** a failure of `a_stopped_jobs_work_outlives_every_replicas_disk_and_a_hung_one_holds_up_nobody`, on a busy machine.

**Seen** The command exited 0 about a second after the replica had started, and before it had its copies.

**Cause** By reading. The members are asked first, and the scheduler afterwards. A replica that starts in between has given no answer, and is off the scheduler's list for a moment, so nothing waited for it.

**Fix** The scheduler's list is also read beforehand, and every replica on either list must answer.

**Test** `cli/src/operator/upgrade.rs`, `a_replica_that_has_just_left_the_list_without_an_answer_is_waited_for`. The test on a lab is as it was.

**Cost** One more call for each look.
