# Stores through a mapping were lost beside another node's `O_DSYNC` writes

**Found by** an independent test of the stated limits.

**Seen.** Two nodes added to a counter in turns, one through a mapping and one with `pwrite`. It came to half of what it should.

**Cause.** A write with `O_DSYNC` was published, but no other node was told to drop its page. Nor was a node that maps such a file known to do so.

**Fix.** Linux caches such a file only for a mapping, so the first read for its cache registers the node. Each write with `O_DSYNC` then recalls its range from the registered nodes.

What is left is a plain `write()` with no sync, close or lock before the other node's turn, and a write with `O_DSYNC` beside a mapping on the node that made the file without that flag. A mount cannot tell a mapping from a cached read. So it would have to recall every write from every node that has the file open for reading and writing, at a round trip between sites each. NFS does not either.

**Test.** `offsets_dates_and_locks_are_right_after_another_nodes_turn` in `testing/system/tests/folder`.

**Cost.** Each write with `O_DSYNC`, and so each of MPI-IO on several nodes, asks its own gateway once more. Not measured.

**Later.** A store to bytes of such a plain `write()` now [fails the job](../legs-and-refused-mappings.md).
