# A write beside a mapping on the same node was undone

**Found by** an independent test of MPI jobs.

**Seen.** One rank wrote headers through a write-only descriptor, while another stored to other bytes of those pages. Up to 247 of 16,000 headers were zeros again.

**Cause.** Write-only descriptors bypassed Linux's cache. A page that was read in during the write had the old header, and was written back over the new one.

**Fix.** On one node they go through the cache. On several they must still bypass it, as appends and `O_DSYNC` do. Their bytes are no longer taken to be in Linux's pages, so that the old bytes in a page do not count as stores.

**Test.** `ranks_of_one_node_see_each_others_writes_and_their_dates` in `testing/system/tests/folder`.

**Cost.** One more copy in memory for each write through a write-only descriptor. Not measured.
