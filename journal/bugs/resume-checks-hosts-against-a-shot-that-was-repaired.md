# A resumed job judged its hosts by the old output of a repaired shot

**Found by** the outside test of the core.

**Seen** After shots had been repaired in place, `resume` hung with every host set aside, or failed with "computes wrongly".

**Cause** The resumed job kept the cross-check's reference, although that chunk's input had changed. A series already dropped it.

**Fix** `resume` keeps the reference only if it takes over that chunk's work.

**Test** `replica/tests/mod.rs`, `a_resumed_job_judges_no_host_by_a_chunk_that_may_have_been_repaired`.

**Cost** A reference whose chunk's work was not kept has to be found again.
