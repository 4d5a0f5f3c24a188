# A job that made folders could not be attached to

**Found by** the review of the tracing of reads.

The folders that its kernels had made counted as input. It has the fix and the test of [a working folder that is removed](a-kernel-that-removes-its-working-folder-never-ends.md).
