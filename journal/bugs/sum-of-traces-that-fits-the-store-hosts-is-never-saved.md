# A sum of traces that fitted the store hosts was never saved

**Found by** an independent check of clients' records.

**Seen.** The job waited for room for ever.

**Cause.** The log host made two whole scratch copies of it.

**Fix.** The samples pass through a pipe to their headers.

**Test.** `traces_are_summed_under_the_first_chunks_headers`.

**Cost.** One more thread.
