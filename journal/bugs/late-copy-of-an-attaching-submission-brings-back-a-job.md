# A late copy of an attaching submission brought back a job

**Found by** an independent test of the known limits.

**Seen.** After a cancel, a removal and a change of leader, the job ran again.

**Cause.** Only the leader's memory knew that the submission had been answered.

**Fix.** The log has it, for the latest 4,096.

**Test.** `a_late_copy_of_a_submission_does_not_bring_back_a_removed_job`, which now changes the leader.

**Cost.** Attaching takes a majority write, and a snapshot up to 40 kB more.
