# After all replicas were restored, a new job got a forgotten job's result

**Found by** an independent test of the known limits.

**Seen:** The replicas came back from backups while Ada's job ran. Bob's `echo bob` then exited 0 with six rows of `ada`.

**Cause:** Sites and disks know a job's work by its number, and the restored log gave that number out again.

**Fix:** Each new scheduler first moves the numbers on to the microsecond of its clock, or by a step taken from that clock if they are ahead of it. A log cannot go back without a new scheduler, so nothing has to decide whether it has.

Two other designs were dropped. Skipping only after a recovery that no sound disk vouched for misses a leader that recovered last, or that was only cut off. Comparing a job's description at the site's leader leaves the nodes' and store hosts' folders, and a policy's evictions.

**Test:** `a_job_gets_none_of_the_work_of_one_that_restored_replicas_have_forgotten` in `testing/system/tests/replicas.rs`, and `a_log_that_has_gone_back_gives_out_other_numbers_whichever_way_the_clock_has_gone`.

**Cost:** One entry in the log for each election, which nothing waits for, and seven more bytes wherever a message has a job's number. `number` in `status --json` has 16 digits.
