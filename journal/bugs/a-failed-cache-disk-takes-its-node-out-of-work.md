# A failed cache disk took its node out of work

**Found by** the outside test of the core.

**Seen** The cache's disk went read-only, and the node got no more chunks.

**Cause** The fix for failed disks counted a cache's like the daemon's own.

**Fix** An error of a cache's disk makes no host sick. A cache that hangs still does.

**Test** `vitals::tests::a_disk_that_has_failed_is_sick_and_a_full_one_is_not`.

**Cost** None.
