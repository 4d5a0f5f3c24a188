# A chunk crossed again for an attempt that never started

**Found by** two tests of the caches and of thin links, which failed now and then on busy machines and were set aside.

**Seen.** A chunk that ran a little late crossed the links a second time, and often ended before any second attempt began. Over a thin link that came to more than 1.1 copies of a survey.

**Cause.** A gateway let go of a chunk as soon as its node had it, and a second attempt needs its input before it can have a slot.

**Fix.** The gateway keeps the inputs of running chunks while all that the job has left at the site would fill no more than a quarter of its part of the buffer. That is so at a job's end, when attempts are repeated.

| not chosen | why |
| --- | --- |
| Fetch only once a slot is free | The first attempt can still end meanwhile, and the second starts later. |
| Keep every running chunk | With large chunks that takes the room of those that are read ahead. |
| Have one node read from the other | The late node may be the one that has hung. |

A job whose last chunks are too large for that room still fetches a late one again.

**Test.** `a_cache_on_the_nodes_keeps_part_of_a_large_survey…` and `a_chunk_that_the_cache_has_no_room_for_waits_at_the_gateway…` in `site/cache.rs`. The other tests there no longer excuse a fetch for a late attempt.

**Cost.** Up to a quarter of the buffer is in use for longer. In the simulator two workloads' third runs gained about 1%, and no other ratio moved by more than 0.005.
