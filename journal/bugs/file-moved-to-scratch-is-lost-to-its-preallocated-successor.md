# A file that was moved to scratch was lost to its preallocated successor

**Found by** an independent test of MPI jobs.

**Seen.** A job failed after it had given the successor its length. Only that unfinished file was left.

**Cause.** A file as long as the original was taken for the original, moved back.

**Fix.** After a failure or a cancel it must have the same date too.

**Test.** `losses::a_file_whose_only_copy_may_be_in_scratch_is_kept`.

**Cost.** None.
