# A preview of a waiting job named the wrong chunks

**Found by** an independent check of clients' records.

**Seen.** A job of chunks 3 and 5 lacked "1 of 0 chunks: 0".

**Cause.** The survey that stands in for its input was taken for the real one.

**Fix.** A job that has no chunks yet has no preview. The refusal names the job that it waits for.

**Test.** `a_chain_waits_through_a_failure_a_resume_and_a_lost_site`.

**Cost.** None.
