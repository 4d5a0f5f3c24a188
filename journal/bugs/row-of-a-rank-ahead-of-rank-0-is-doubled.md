# The row of a rank ahead of rank 0 was doubled

**Found by** the review of the fixes to MPI's rows and values.

**Seen.** A heading that was followed by a rule was in the file twice, with exit 0.

**Cause**, **Fix**, **Test** and **Cost** are those of [the row of a rank behind rank 0](row-of-a-rank-behind-rank-0-is-cut-out.md). The rows now stay, and the exit is 5.
