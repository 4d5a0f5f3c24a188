# A long queue got other users' calls refused

**Found by** the outside tests of the core and of the known limits.

**Seen:** With 1,400 jobs queued and one restart of the scheduler, 6 of another user's 7 calls were refused for want of a majority. Without a restart, 2,000 jobs made `status` take seconds.

**Cause:** A replica went through all open jobs after every event, and each change made it tell the others what it held of every job, which was an event for them. So events came faster than they were handled, and the log's messages waited behind them.

**Fix:** The driver hands over all waiting events, and the replica goes through its jobs once after them, or when the catalog has changed. The reducer passes over the jobs of which no replica has anything, and lists only 64 of those in its holdings. A user may have 2,500 open jobs, and more are refused with the reason.

**Test:** `crates/core/scheduler/src/replica/tests/long_queue.rs`.

**Cost:** The limit of 2,500 is new. Each entry of the log still costs a pass over the catalog, so `status` took 0.8 s while 2,000 jobs were ending on a loaded machine, and a replica was once shown as not voting. No format changes.
