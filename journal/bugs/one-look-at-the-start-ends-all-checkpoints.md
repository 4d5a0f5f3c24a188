# One look at the start ended all checkpoints

**Found by** the review of the checkpoints' fixes.

**Seen.** Rank 0 alone first read its restart file as Fortran does, and no checkpoint was ever saved.

**Cause**, **Fix**, **Test** and **Cost** are those of [the looks that cancelled out](look-of-one-rank-and-idle-step-of-another-cancel-out.md). Saving goes on if the ranks make a collective call between their checkpoints. Otherwise nothing shows that they are in step, and the checkpoints are still skipped.
