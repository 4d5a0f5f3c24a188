# A file that was moved to `$GRIDSPAN_CHECKPOINT` was lost under `--checkpoint-on`

**Found by** an independent test of MPI jobs.

**Seen.** The job ended well, and the file was gone.

**Cause.** That folder's sizes were left out at a good end.

**Fix.** They count at every end.

**Test.** `losses::a_file_whose_only_copy_may_be_in_scratch_is_kept`.

**Cost.** None.
