# A purge of old files in a cache kept its node from starting

**Found by** an independent test of the operator's tools.

**Seen.** The node took its own cache for somebody else's folder.

**Cause.** A cache was known by its claims or its lock, which are written once and so are purged first.

**Fix.** It is also known by its index, or by an object that has the digest for which it is named.

**Test.** `what_a_purge_has_left_of_a_cache_is_taken_over`.

**Cost.** At most one object is read at a start.
