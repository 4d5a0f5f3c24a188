# Two copies with different bad blocks were never repaired

**Found by** an independent test of the stores.

**Seen:** A site was lost, and the two other copies each had one bad block. `fetch` worked, but neither was repaired.

**Cause:** A repair began from nothing, and left the replica's own blocks out of its sources.

**Fix:** A whole copy is [mended in place](rotten-copy-on-a-fairly-full-replica-is-never-repaired.md). For pieces, the replica's own store hosts are the first source.

**Test:** `copies_that_each_have_a_bad_block_are_mended_without_room_for_another` in `testing/system/tests/site/stores/rot.rs`.

**Cost:** As there.
