# A job with another `--priority` attached

**Found by** the second outside test of the core.

**Seen** It exited 0, and the job kept its priority.

**Cause** Only the work was compared.

**Fix** The priority is compared too.

**Test** `replica/tests/requests.rs`, `a_job_with_another_priority_does_not_attach`.

**Cost** None.
