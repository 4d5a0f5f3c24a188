# One user's wide chain stopped all users' chains

**Found by** an independent test of the guards.

**Seen** Every later waiting job stood still.

**Cause** Lineages made a description larger than a message, and that job was always the first that was due.

**Fix** A job fails, and says why, before its lineages pass 14 MiB.

**Test** `a_waiting_job_fails_before_it_outgrows_a_message`, in `crates/core/scheduler/src/catalog/reopening/tests.rs`.

**Cost** One job cannot read all of about 750 steps of one chain.
