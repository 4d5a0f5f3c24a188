# A kernel that read through `..` never ended

**Found by** the review of the tracing of reads.

It has the fix and the test of [a working folder that is removed](a-kernel-that-removes-its-working-folder-never-ends.md).
