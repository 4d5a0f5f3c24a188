# A job that could not run kept the gateways' room from all others

**Found by** an independent check of clients' records.

**Seen.** A job waited for its survey's site, or for a policy's hours. Its model filled the gateways, and another user's job waited for as long.

**Fix.** [The sites close such a job](../a-job-that-cannot-run-gives-way.md) once another has lacked room for ten seconds.

**Test.** `a_job_that_cannot_run_gives_its_models_room_to_another_and_goes_on_later`.

**Cost.** The job's files cross the links again. A repair whose chunks lack room beside its reader's model still waits, for no known cause.
