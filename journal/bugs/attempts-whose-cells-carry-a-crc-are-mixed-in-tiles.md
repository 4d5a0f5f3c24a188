# Attempts whose cells carried a CRC were mixed in tiles

**Found by** an independent test of the stores.

**Seen:** A kernel's attempts differed, and each of its records ended with its own CRC-32. After a site's loss some tiles had one attempt of a chunk, and the rest another.

**Cause:** A partial's digest covered only the CRC-32s of its blocks. Those are linear, so such records give every block the same one.

**Fix:** The index also has an XXH3 hash of the bytes, which goes into the digest. It is made in the pass that makes the checksums. BLAKE3 would also stand up to a kernel that aims at collisions, but that could only spoil its own result, and it is slower on every partial. Partials of earlier releases have no hash, and are read as before.

**Test:** `attempts_whose_records_end_with_their_own_checksums_have_different_digests` in `crates/runtime/storage/tests/partials.rs`.

**Cost:** One more hash of each partial as it is written, from the processor's cache. Not measured.
