# A random kernel with an early exit was found wrong

**Found by** the review of the cross-check.

**Seen** A sound job failed, as if the witness computed wrongly.

**Cause** Answers that happened to be quick and short outvoted the reference.

**Fix** Such an answer is sought again, for a host's check and for a site's vote alike.

**Test** `a_random_kernel_that_mostly_ends_at_once_finishes`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** See [the fuller entry](random-kernel-that-is-sometimes-empty-never-ends.md).
