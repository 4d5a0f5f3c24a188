# A cache of 0.4 gave kernels an uncorrected header

**Found by** an independent test of the operator's tools.

**Seen.** After an upgrade, kernels at the caching site read another shot than `--local`.

**Cause.** A cached chunk's key said nothing of how its headers were made.

**Fix.** The key of a chunk with headers has a revision.

**Test.** `a_chunk_with_headers_has_another_key_than_earlier_releases_gave_it` in `crates/core/protocol/src/cache/mod.rs`.

**Cost.** SEG-Y chunks that earlier releases cached cross the links once more. Named stages have other keys, and stay.
