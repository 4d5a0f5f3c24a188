# The cross-check passed outputs that were cut short

**Found by** the outside test of the known issues.

**Seen** A program died after 100 kB of 400, and its site passed.

**Cause** A fingerprint covered 64 kB, and not the length.

**Fix** It covers the whole output.

**Test** `a_long_output_is_compared_to_its_end`, in `crates/runtime/storage/src/partial/fingerprint.rs`.

**Cost** See [the fuller entry](a-site-that-passed-one-check-may-then-write-nothing.md).
