# A preview that fitted the store hosts could not be fetched

**Found by** an independent check of clients' records.

**Seen.** `fetch --partial` failed for want of room.

**Cause.** A preview was made whole on the log host, to learn its digest.

**Fix.** If there is no room, it is made twice from the same open parts: for its digest, and as it is sent.

**Test.** `traces_are_summed_under_the_first_chunks_headers` tests the two passes. The script that showed it was run again.

**Cost.** Twice the reading, in that case only.
