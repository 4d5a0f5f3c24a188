# Workers' undone rows stayed, with exit 0

**Found by** the review of the fixes to MPI's rows and values.

**Seen.** A task that went to another worker after the restart was in the file twice.

**Cause**, **Fix**, **Test** and **Cost** are those of [the row of a rank behind rank 0](row-of-a-rank-behind-rank-0-is-cut-out.md). The rows now stay, and the exit is 5.
