# A job that was run again dropped its fresh pieces for an old job's rotten ones

**Found by** an independent test of the stores.

**Seen:** A piece of a result rotted while one replica was away. The user removed the job and computed the same bytes again. The new job was done with one sound copy, and the loss of that site lost it.

**Cause:** Of equal shares the log host kept the oldest, unread. A repeated upload, and a copy for a job that was ending, were likewise accepted on the old pieces' word.

**Fix:** The newest shares stay. Where nothing is written because the replica has the blob already, all of its pieces are read again first.

**Test:** `a_host_that_has_restarted_counts_only_for_the_pieces_that_it_has_read_again` in `crates/core/scheduler/src/stores/shares.rs`, which had demanded that the older share stay, and now demands the newer.

**Cost:** An upload that lies on store hosts is read once more each time that it is offered, as one on a log host always was. Not measured.
