# A withdrawn part of an export stayed cached

**Found by** an independent test of the guards.

**Seen.** A folder within an export got `keep = false`, and another site kept its chunks.

**Cause.** A cached chunk remembered only its export, whose rules had not changed.

**Fix.** It remembers its file's real folder. A site asks about up to 1,024 folders in one call. Chunks that 0.5 cached still name their export.

**Test.** `a_withdrawal_reaches_stages_caches_and_jobs_that_have_been_accepted`.

**Cost.** Every 15 s the exporting site reads the rules above each cached folder, and not only each export's.
