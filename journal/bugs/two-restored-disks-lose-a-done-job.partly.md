# Two restored disks of three lose a done job

**Found by** an independent test of the known limits.

**Seen:** A job was done while replica c was down. Then a and b were restored from backups, c came back, and `fetch` knew no such job.

**Cause:** The restores overwrote every copy of the job's entries.

**Fix:** None is possible for the data. What is left on the three disks is bit for bit what a consortium has that never saw the job, and whose replicas rebooted. That one must go on, so no rule of the replicas can wait in one case and not in the other. A third copy before a job is done would stop all jobs while one replica of three is down.

Two things could be mended: [no later job gets the lost one's work](job-after-restored-replicas-gets-another-users-result.md), and [the gateways notice the loss](../gateways-witness-the-log.md), so that nothing goes on until an operator has accepted it.
That also ended `sites-ignore-a-scheduler-that-was-restored-from-before-an-election`, in which jobs were accepted and never ran.

**Test:** `replicas_that_have_lost_a_done_job_answer_nobody_until_the_authority_accepts_that` in `testing/system/tests/replicas.rs`.

**Cost:** About 30 bytes in each directive, and an operator's step after such a restore.
