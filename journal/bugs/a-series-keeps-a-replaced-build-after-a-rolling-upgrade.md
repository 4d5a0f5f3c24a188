# A series kept the work of a build that no node had

**Found by** the outside test of data and reuse.

**Seen** A job ran on two builds during a rolling upgrade. Every later job of its series reused the old build's chunks.

**Cause** Any subset of the earlier builds counted as "the same".

**Fix** Each version that went into the work must still be on some node. Otherwise the work is computed again.

**Test** `work_is_the_same_only_while_every_build_that_went_into_it_is_still_there` in `client/src/installations.rs`.

**Cost** Work is also computed again if one of two kinds of node has left its site.
