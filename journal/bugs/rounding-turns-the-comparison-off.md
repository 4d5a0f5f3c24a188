# Rounding turned the comparison off

**Found by** the second review of the cross-check.

**Seen** Two builds differed in the last bit of raw `f32`. A third came late and gave only NaN, and the job was done with its outputs.

**Cause** Outputs that seemed to differ by rounding were from then on judged as a random kernel's, by their length.

**Fix** No vote ends in that verdict any more.

**Test** `neither_a_like_beginning_nor_like_bytes_break_a_tie`, in `crates/core/scheduler/src/scheduler/blame/outputs.rs`.

**Cost** See [the fuller entry](wrong-f32-values-pass-for-rounding.md).
