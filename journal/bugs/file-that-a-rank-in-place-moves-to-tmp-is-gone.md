# A file that a rank in place moved to `/tmp` was gone

**Found by** an independent test of the stated limits.

**Seen.** Under `--in-place`, `mv survey /tmp` left no copy of the survey. The job named it, and exited with 5.

**Cause.** The ranks' `/tmp` and home go with the job. With a shared folder the original is only removed by the delivery, which spares it. In place it is removed at once.

**Fix.** When its ranks end, fail or are stopped, a node copies each file that the job would name as lost to `left-by-job-N.I-rank-R` in the working folder. It follows no link there, and replaces nothing.

To put the ranks' `/tmp` on the user's file system was rejected: MPIs keep sockets and shared memory there.
[A later fix](folder-that-a-rank-in-place-moves-to-tmp-is-half-kept.md) covers `$TMPDIR`, cancels and faults.

**Test.** `losses::what_ranks_in_place_move_to_their_own_tmp_or_home_is_put_in_the_working_folder`.

**Cost.** Such files are copied once, before the job ends. Not measured.
