# An output replaced a model that arrived while its job waited

**Found by** an independent test of what kernels read.

**Seen.** Exit 0, and the model was gone.

**Cause.** Only files older than the submission were held against the record of reads.

**Fix.** All are. The record says whether the file was there.

**Test.** `an_output_spares_what_is_read_after_its_submission_and_not_what_is_only_looked_at`.

**Cost.** None.
