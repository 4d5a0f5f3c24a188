# The cross-check passed rubbish beside a timestamp

**Found by** the outside test of the known issues.

**Seen** A site wrote only a header with the time, and passed.

**Cause** Any full output passed once the kernel seemed random.

**Fix** A random kernel's outputs are judged by their length and their pace.

**Test** `a_random_kernels_output_is_judged_by_its_length`, in `crates/core/scheduler/src/gateway/job/tests.rs`.

**Cost** See [the fuller entry](a-site-that-passed-one-check-may-then-write-nothing.md).
