# A cancel and a resume kept work that was never checked

**Found by** the outside test of the data paths.

**Seen** A job was cancelled before the sound sites had finished a chunk. The resumed job was done with a broken site's outputs.

**Cause** A job that stopped released all that nobody had doubted yet.

**Fix** It keeps only the outputs that have evidence.

**Test** `no_two_mishaps_at_any_moments_let_a_wrong_sites_work_through`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** See [the fuller entry](a-site-that-passed-one-check-may-then-write-nothing.md).
