# A model that was hard-linked, touched or linked into `/dev/shm` was stale

**Found by** the outside test of the operator's tools and of the tracing of reads.

**Seen** A kernel did one of these to its model, which was then replaced. `--incremental` exited 0 with the old model's outputs, and a running job with those of both.

**Cause** The source of a hard link was not traced, `touch` passed for a write, and the node cannot follow links in a sandbox's own `/dev/shm`.

**Fix** The source of a hard link, and the absolute target of a link in `/dev/shm`, count as read. The way in which `touch` opens a file is no write. The stamp that the kernel has moved itself is no change.
One gap is left: a file that a kernel reads and then touches can be rewritten, in place and with the same size, before a node's first such kernel ends.

**Test** `jobs/reads.rs`, `a_model_behind_a_link_is_watched_however_the_kernel_reaches_it`.

**Cost** Those files are hashed, and again whenever a kernel moves their stamp. While several kernels do so at once, a node's first few outputs are computed again. Work is not reused if its kernel links a folder into `/dev/shm`.
