# `remove` exited 0 and left a job that was resumed meanwhile

**Found by** the second outside test of the core.

**Seen** The id was still in use, and the job ran.

**Cause** The scheduler rightly spares a job with another number, and answers as it does for a removal that is repeated.

**Fix** The client looks afterwards, and fails if the same submission is still there.

**Test** `client/tests/scripted/identities.rs`, `a_removal_fails_if_the_job_is_resumed_meanwhile`.

**Cost** One more round trip for each removal.
