# `dismiss` of a store host never returned at a site with half of the replicas

**Found by** an independent test of the stores.

**Seen:** With replicas placed 2, 1 and 1, all of which had every result, the command at the first site waited for ever, and did not say why.

**Cause:** It waited for a majority among the other sites' replicas, which are too few to be one.

**Fix:** A leaving host no longer counts, so its own site's replicas can be believed. Where the others cannot be a majority, those make it up. A wait also says what each replica lacks, why its copy fails, and which store hosts are out of touch.

**Test:** `a_site_with_half_of_the_replicas_counts_its_own` in `crates/core/scheduler/src/copies/tally.rs`.

**Cost:** None.
