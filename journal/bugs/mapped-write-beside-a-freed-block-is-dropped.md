# A mapped write beside a freed block was dropped

**Found by** the review of the fixes to the shared folder.

**Seen** Two ranks filled slices of one file after a header of 3,600 bytes. A megabyte that one had synced was gone, with exit 0.

**Cause** A page's old bytes are read to see which have changed. If any block under a stretch had been freed, the whole stretch was skipped.

**Fix** A stretch is cut at its blocks first, so only the freed block's part is skipped.

**Test** Only the review's script, by hand.

**Cost** None.
