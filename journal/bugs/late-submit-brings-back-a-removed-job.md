# A late copy of a `run`'s submission brought back a removed job

**Found by** the outside test of the known issues.

It is the same bug as [late-submission-brings-back-a-removed-job](late-submission-brings-back-a-removed-job.md), which has the cause, the fix, the test and the cost.
