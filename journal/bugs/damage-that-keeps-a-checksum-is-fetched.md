# Damage that kept a block's CRC was fetched

**Found by** an independent test of the limits.

**Seen.** Five bytes of a replica's copy were changed so that their block's CRC-32 stayed. `fetch --range` gave them, with exit 0.

**Cause.** Only a whole result had a digest. A range was checked by its blocks' CRCs.

**Fix.** A result's digest is a tree whose subtrees are its blocks, and whoever writes a copy has their hashes already. They now follow the digest in the file, and each block that is served is checked against its own. A block that fails is mended as any other.

| not chosen | why |
| --- | --- |
| four bytes of BLAKE3 in place of the CRC, which needs no new layout | The script would hold, but one damage in 2^32 would still pass. |
| hash the whole copy for each range | A range of a terabyte's result would take minutes. |
| write the table into the files of earlier releases | It rewrites stored results at an upgrade, and a store host's file has its spare label in that place. Those files keep their CRCs alone, and the scrubber still hashes them whole. |

**Test.** `damage_that_keeps_a_blocks_crc_is_never_handed_on_and_is_mended`, in `crates/runtime/storage/tests/blob_store.rs`.

**Cost.** 32 bytes a MiB, and one pass of BLAKE3 over each block that is served. Writing hashes no more than before, but for a blob of one block. Tiles that go between replicas during a save are not hashed again.
