# A new scheduler took chunks from a site's count

**Found by** `a_site_and_its_replica_take_the_place…`, which failed once on an overloaded machine. The cause was found by reading.

**Seen.** A drained site was credited with 45 chunks, and later with 42. Three of its first had also run elsewhere.

**Cause.** A chunk that two sites have computed counts for the one that reports it later. To a new scheduler each site's whole list is news, so the order of their first reports decided.

**Fix.** A first report takes no chunk that the log credits to another site.

**Test.** `a_new_scheduler_leaves_a_site_the_chunks_that_another_had_computed_before_it` in `crates/core/scheduler/src/scheduler/credits.rs`.

**Cost.** A chunk that is computed again just during a change of scheduler still counts for the site that lost it.
