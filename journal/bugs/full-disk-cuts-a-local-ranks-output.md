# A full disk cut a local rank's output

**Found by** the second outside test of the clients.

**Seen.** Under `--local --nodes 2`, `$TMPDIR` was full for a moment while rank 1 wrote without checking. The job exited with 0 and a short result.

**Cause.** Only rank 0 had an output in memory or in reserved room. The others wrote to plain temporary files.

**Fix.** Every rank gets such an output, and the chunk runs again if any may have been cut short.

**Test.** `a_full_disk_cuts_no_output_of_a_local_chunks_ranks` in `testing/system/tests/jobs/own_files.rs`.

**Cost.** Room is reserved for each rank's output while it runs.
