# A warning from before the checkpoint was cut out

**Found by** the review of the fixes to MPI's rows and values.

**Seen.** A warning that ranks printed before the checkpoint and again two steps later was cut from the file, with exit 0.

**Cause**, **Fix**, **Test** and **Cost** are those of [the row of a rank behind rank 0](row-of-a-rank-behind-rank-0-is-cut-out.md). The rows now stay, and the exit is 5.
