# A waiting job attached with another job's model

**Found by** an independent test of chains.

**Seen** `--broadcast m=job:new` gave the result for `job:old`.

**Cause** The stand-ins were equal, and what they stood for was overwritten before the comparison.

**Fix** A stand-in is equal only to a file that comes from the same job, or has the same bytes.

**Test** `a_chain_waits_through_a_failure_a_resume_and_a_lost_site`, in `testing/system/tests/jobs/chains.rs`.

**Cost** None.
