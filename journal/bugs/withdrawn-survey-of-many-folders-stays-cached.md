# A withdrawn survey of many folders stayed cached

**Found by** an independent test of the export rules.

**Seen.** Of 8,000 chunks, each from a folder of its own, 7,548 were left after 50 s.

**Cause.** Since chunks remember their folders, each folder cost a pass over the whole cache.

**Fix.** One pass clears up to 1,024 folders.

**Test.** `a_withdrawal_reaches_stages_caches_and_jobs_that_have_been_accepted` covers the clearing. Only the script showed its pace.

**Cost.** None.
