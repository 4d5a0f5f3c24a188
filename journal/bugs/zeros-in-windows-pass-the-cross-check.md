# Zeros in windows passed the cross-check

**Found by** the outside test of the data paths.

**Seen** A site wrote windows of zeros, and was not doubted.

**Cause** The windows' headers were read as cells, so the output was not empty.

**Fix** A fingerprint leaves out the headers of windows and traces.

**Test** `zeros_are_empty_behind_the_headers_of_windows_and_traces`, in `crates/runtime/storage/src/partial/fingerprint.rs`.

**Cost** See [the fuller entry](a-site-that-passed-one-check-may-then-write-nothing.md).
