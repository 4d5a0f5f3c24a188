# Rows were cut out beyond a million

**Found by** the review of the fixes to MPI's rows and values.

**Seen.** Once the other ranks had printed a million rows, the marks alone decided, and rows that never came again were cut, with exit 0.

**Cause**, **Fix**, **Test** and **Cost** are those of [the row of a rank behind rank 0](row-of-a-rank-behind-rank-0-is-cut-out.md). The rows now stay, and the exit is 5.
