# One host's hung mount blocked its site's submissions

**Found by** the outside test of the core.

**Seen.** The exports' mount hung on one host. `status` named it, but `submit` at that site gave no answer.

**Cause.** A gateway asks every host about a job's files and its program, and waits for as long as the host sends heartbeats.

**Fix.** A host whose mount has been named as hung for 4 s of a question is taken to be down. So a job is still refused if only that host could have some of
its input. If all of a site's mounts hang, the gateway waits as before.

**Test.** `a_job_is_submitted_while_one_hosts_mount_hangs` in `testing/system/tests/site/sick.rs`.

**Cost.** While a mount hangs, each such question takes 4 s.
