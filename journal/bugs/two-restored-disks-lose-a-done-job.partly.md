# Two restored disks of three lose a done job

**Found by** an independent test of the known limits.

**Seen:** A job was done while replica c was down. Then a and b were restored from backups, c came back, and `fetch` knew no such job.

**Cause:** The restores overwrote every copy of the job's entries.

**Fix:** None is possible for the data. What is left on the three disks is bit for bit what a consortium has that never saw the job, and whose replicas rebooted. That one must go on, so no rule of the replicas can wait in one case and not in the other. A third copy before a job is done would stop all jobs while one replica of three is down. A gateway may remember a higher number and could raise an alarm, but cannot bring the job back; that is not built.

What could be mended is: [no later job gets the lost one's work](job-after-restored-replicas-gets-another-users-result.md).

**Test:** `testing/known-bugs/limits/two-restored-disks-lose-a-done-job.py`, which is expected to fail.

**Cost:** None.
