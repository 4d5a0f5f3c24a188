# A wide chunk moved between busy sites for ever

**Found by** the second outside test of the core.

**Seen** Beside another user's long job, one chunk with `--cpus all` changed its site once a second, and never started.

**Cause** Each move gave up a node that was being emptied for it. The guard against such moves counted only sites with idle slots.

**Fix** It also counts a site that is emptying a node for a wide chunk. The pause between those moves doubles without a bound, since other jobs' chunks may take any time.

**Test** `jobs/sharing.rs`, `a_wide_chunk_gets_its_turn_although_every_site_is_busy`.

**Cost** A wide chunk may wait up to twice as long before it moves to a site that has become free.
