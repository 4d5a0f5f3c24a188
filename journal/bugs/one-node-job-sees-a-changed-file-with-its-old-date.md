# A job on one node saw a changed file with its old date

**Found by** an independent test of MPI jobs.

**Seen.** A program asked for a file's size between its last write and its close. The file kept its old date, and a stale model was used.

**Cause.** The date moved only when the write was published, and Linux kept the earlier answer for ever.

**Fix.** A file with unpublished writes has the date of the last. Linux keeps no attributes of a file that is open for writing.

**Test.** `ranks_of_one_node_see_each_others_writes_and_their_dates` in `testing/system/tests/folder`.

**Cost.** A `stat` of such a file asks the gateway, as in a job on several nodes. Not measured.
