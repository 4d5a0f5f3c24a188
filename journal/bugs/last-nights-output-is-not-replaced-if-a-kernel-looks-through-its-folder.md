# Last night's output was not replaced if a kernel looked through its folder

**Found by** an independent test of what kernels read.

**Seen.** A sound job was refused.

**Cause.** Every path in the record counted as read.

**Fix.** Only files that were opened and found do.

**Test.** `an_output_spares_what_is_read_after_its_submission_and_not_what_is_only_looked_at`.

**Cost.** None.
