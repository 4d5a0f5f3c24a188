# A rotten copy on a fairly full replica was never repaired

**Found by** an independent test of the stores.

**Seen:** One bit rotted in a result that was larger than the log host's free room. The replica never recovered.

**Cause:** A repair wrote a whole second copy beside the first.

**Fix:** It first fetches just the bad blocks, and writes them in place. The copy counts once it has been synced and has the blob's hash. If a sync fails, the checksum is spoilt again, so that the page cache cannot pass for the disk. If mending fails, the whole copy is fetched as before.

**Test:** `copies_that_each_have_a_bad_block_are_mended_without_room_for_another` in `testing/system/tests/site/stores/rot.rs`.

**Cost:** The copy is read up to three times, and each mended block is synced. Far less crosses the links.
