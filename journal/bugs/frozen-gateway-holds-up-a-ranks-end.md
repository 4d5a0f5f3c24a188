# A frozen gateway held up a rank's end

**Found by** `a_ranks_last_output_outlasts_its_gateways_pause`, which had been changed to do without the shared folder.

**Seen.** With the user's folder in `/tmp`, a rank that ended while its gateway was paused was not collected for a minute. The job then restarted, or failed if it was allowed no restart, although `--outage-limit` was 600.

**Cause.** The sandbox measures its `/tmp`, and asked for each entry's attributes before it looked whether that is a mount. The job's folder is one, and asks its gateway.

**Fix.** It looks for a mount first, in a way that asks the file system nothing.

**Test.** That test, in `mpi/files.rs`, with the shared folder again.

**Cost.** None.
