# Wrong raw numbers passed for rounding

**Found by** the second review of the cross-check.

**Seen** One build of two gave 0 for every real part of complex `f32`, and the job was done with its outputs.

**Cause** In a tied vote, bytes without a type were read as `f32` and as `f64`, and passed if either reading agreed. Read as `f64`, every other `f32` is only low
bits. And a header that reads as one large number hides all the others.

**Fix** Such bytes are compared exactly again, and a tie fails the job.

**Test** `neither_a_like_beginning_nor_like_bytes_break_a_tie`, in `crates/core/scheduler/src/scheduler/blame/outputs.rs`.

**Cost** Availability: [two builds whose raw numbers differ by rounding](builds-that-differ-by-rounding-fail-a-concat.partly.md) fail a `concat`. Format: two fields of a fingerprint stay, and are empty.
