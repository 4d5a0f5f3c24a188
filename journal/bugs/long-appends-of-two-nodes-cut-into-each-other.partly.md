# Long appends of two nodes cut into each other

**Found by** an independent test of MPI jobs.

**Seen.** Two nodes appended records of 4 MB, each with one `write`. Two or three of 30 held both ranks' bytes.

**Cause.** Linux hands a long write over in parts, and the publishing of each second fell between them.

**Fix.** After an append as long as such a part, the regular publishing waits for the next, for up to 10 s.

Linux does not mark the last part. So a record can still be cut if its write stalls for longer, or if another process on its node syncs the file or uses a lock meanwhile. A lock around the append is exact.

**A later fix.** The regular publishing now [waits for the write to end](short-row-that-is-appended-with-writev-is-torn.md), however long it stalls. So does a lock on that node, which may thus wait for another process's long append. What is left is a checkpoint, or another process of the same rank that closes the file, meanwhile.

**Test.** `another_nodes_appends_do_not_cut_into_a_long_one` in `testing/system/tests/folder`.

**Cost.** A log that ends in a long append is followed up to 10 s later.
