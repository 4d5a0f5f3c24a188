# A preview that fitted the store hosts could not be fetched

**Found by** an independent check of clients' records.

**Seen.** `fetch --partial` failed for want of room.

**Cause.** A preview was made whole on the log host, to learn its digest.

**Fix.** If there is no room, it is made twice from the same open parts: for its digest, and as it is sent.

**Test.** `a_preview_that_fits_no_host_is_fetched` in `site/stores.rs`.

**Cost.** Twice the reading, in that case only.
