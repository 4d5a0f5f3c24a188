# A chunk was condemned while a slow site ran it

**Found by** the outside test of the known issues.

**Seen** A large chunk failed at one of two sites, and needed 90 s at the other. The job failed after 60 s.

**Cause** An attempt is taken to hang after 30 s and 64 times a chunk's time.

**Fix** Only this: `status` and `run` say meanwhile where the chunk runs and how it has failed.

**What is left** The job still fails. Ten minutes for an attempt at a site that has finished other chunks made the script hold. But a bad chunk then waited that long at a site whose kernels had come to hang, which `a_chunk_that_hangs_on_a_sites_only_slot_is_repeated_although_a_trial_waits_there` forbids, so it was taken back.

**Test** `status_tells_of_the_failures_of_a_chunk_that_hangs_at_the_last_site` in `testing/simulator/src/slots/blame.rs`.

**Cost** None.
