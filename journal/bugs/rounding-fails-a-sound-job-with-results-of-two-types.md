# Rounding failed a sound job with results of two types

**Found by** the outside test of the data paths.

**Seen** Two sites differed in the twelfth digit of an `f64`, and the job failed.

**Cause** All named results were read in the type of the first.

**Fix** Each is read in its own type, and has its own tolerance.

**Test** `each_named_result_is_compared_in_its_own_type_and_at_its_own_scale`, in `crates/runtime/storage/src/partial/fingerprint.rs`.

**Cost** See [the fuller entry](a-site-that-passed-one-check-may-then-write-nothing.md).
