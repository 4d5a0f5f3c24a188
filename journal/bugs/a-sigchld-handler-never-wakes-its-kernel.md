# A kernel's handler of `SIGCHLD` never woke it

**Found by** the review of the tracing of reads.

**Seen** A Python kernel that waited for a worker which had died hung. Tracing had caused it.

**Cause** The node added `SA_RESTART` to every such handler, and Python runs one only once the call has been interrupted.

**Fix** It is added only for shells. If another program's call may have been interrupted, the chunk is computed again without tracing.

**Test** `executor/tests/kernels.rs`, `a_traced_kernels_read_is_still_interrupted_when_its_child_ends`.

**Cost** Such kernels' work is then not reused.
