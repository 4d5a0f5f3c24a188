# A chunk was condemned while a slow site ran it

**Found by** the outside test of the known issues.

**Seen** A large chunk failed at one of two sites, and needed 90 s at the other. The job failed after 60 s.

**Cause** An attempt is taken to hang after 30 s and 64 times a chunk's time.

**Fix** Other sites still try the chunk then, and two that fail it condemn it. But no deadline does while a site that has finished other chunks runs it. `status` and `run` say meanwhile where the chunk runs and how it has failed.

**What failed** Never taking such a site to hang. A bad chunk then waited for ever at a site whose kernels had come to hang, which `a_chunk_that_hangs_on_a_sites_only_slot_is_repeated_although_a_trial_waits_there` forbids.

**Test** `a_chunk_is_not_condemned_while_a_site_that_computes_others_runs_it` in `testing/simulator/src/slots/blame.rs`.

**Cost** A chunk that fails at one of two sites and really hangs at the other needs `--chunk-timeout`, as one that hangs everywhere does.
