# A cancel dropped stores through a mapping on a slow disk

**Found by** an independent test of MPI jobs.

**Seen.** A rank had updated 64 MiB through a mapping when its job was cancelled. On a disk of 8 Mb/s, the user's file came back half new and half old.

**Cause.** A node gave the pages up after 30 s, since the scheduler waited only a minute for the ranks to stop.

**Fix.** The node takes pages for as long as they come, and says so every 30 s. The scheduler's minute begins anew each time.

**Test.** `a_cancel_waits_while_stores_still_arrive` in `crates/core/scheduler/src/gang/tests.rs`.

**Cost.** A cancel takes as long as the disk needs.
