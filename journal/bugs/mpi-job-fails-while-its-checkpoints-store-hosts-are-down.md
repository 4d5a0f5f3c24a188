# An MPI job failed while its checkpoint's store hosts were down

**Found by** an independent test of the stores.

**Seen.** Each try at loading the checkpoint spent a restart, until the job failed for good.

**Cause.** A load was given up after a fixed time, whatever the reason.

**Fix.** The time for loading a checkpoint or a job's file runs only while no replica and no store host is away.

**Test.** `a_load_is_given_up_only_once_no_host_is_away` tests the rule. The script that showed it was run again.

**Cost.** A job whose checkpoint is really lost keeps its nodes until the hosts that are away are back or dismissed.
