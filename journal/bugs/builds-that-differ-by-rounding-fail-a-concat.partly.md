# Builds that differ by rounding failed a concat

**Found by** the review of the cross-check.

**Seen** Two sites' JSON, or raw `f32`, differed in the last digit, and the job failed for want of a majority.

**Cause** A number beside a bracket was compared as a word, and bytes were compared exactly.

**Fix** Numbers are found between brackets, quotes and bars.

**Left** Raw numbers without a type are still compared exactly, so two such builds fail the job, which the script now shows. Guessing their type
[let wrong values through](wrong-f32-values-pass-for-rounding.md).

**Test** `numbers_in_brackets_may_be_rounded`, in `crates/core/model/src/fingerprint.rs`.

**Cost** None.
