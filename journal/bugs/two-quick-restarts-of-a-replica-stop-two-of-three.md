# Two quick restarts of a replica stopped two of three

**Found by** an independent test of the core.

**Seen:** With one replica gone, another was killed, started, and killed again within three seconds. It then waited for the third.

**Cause:** A start announced its incarnation at once, and wrote it only three seconds later. So the next start ranked lower, as one from a snapshot does.

**Fix:** The incarnation is written, and marked, before any message bears it ([the design](../witnesses-of-a-start.md)).

**Test:** `two_of_three_go_on_whenever_one_is_killed_again_as_it_starts` in `crates/core/consensus/src/tests/snapshots.rs`.

**Cost:** One sync at a start.
