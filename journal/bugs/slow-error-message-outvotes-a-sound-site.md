# A slow error message outvoted a sound site

**Found by** the second review of the cross-check.

**Seen** One site of two printed a header, and after 4 s an error. The sound site was set aside, and the job was done with 0 of 8 rows.

**Cause** In a tied vote, an output lost if it was quick, shorter, and had the same first line.

**Fix** That rule is gone, and a tie fails the job. Demanding that the whole output be the other's beginning would not do: a sound shot that has only a
header is the beginning of a header and an error.

**Test** `neither_a_like_beginning_nor_like_bytes_break_a_tie`, in `crates/core/scheduler/src/scheduler/blame/outputs.rs`.

**Cost** Availability: [a job with one sound host and one that writes only a header](one-host-that-writes-only-a-header-takes-a-lone-sites-job.partly.md) fails.
