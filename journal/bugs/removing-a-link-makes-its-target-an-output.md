# Removing a link made its target an output

**Found by** the review of the tracing of reads.

An edited model was taken for the job's own output, and old work was reused. It has the fix and the test of [a working folder that is removed](a-kernel-that-removes-its-working-folder-never-ends.md).
