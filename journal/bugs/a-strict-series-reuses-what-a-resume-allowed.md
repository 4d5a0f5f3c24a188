# A strict series reused what a resume had allowed

**Found by** an independent test of chains.

**Seen** 16 of 24 chunks were another build's.

**Cause** The keys stood for what the job had first allowed.

**Fix** A resumption that allows more has keys that match no later job.

**Test** `a_series_keeps_its_keys_only_while_its_job_allows_no_more`, in `crates/core/scheduler/src/catalog/reopening/tests.rs`.

**Cost** The next job computes everything.
