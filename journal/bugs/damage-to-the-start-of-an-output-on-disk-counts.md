# Damage to the start of an output on a disk counted

**Found by** an independent test of the stated limits.

**Seen** Byte 100 of a large output changed while its kernel ran, and was saved.

**Cause** The first 4 KiB had no checksum, since many kernels fill in a header last.

**Fix** They have one of their own. The first output on a node whose start has changed is computed again. If a later one's changes too, the kernel is taken to fill in headers.

**Test** `nor_if_it_has_changed_behind_its_kernel_unless_every_output_does`.

**Cost** A kernel that fills in a header with `pwrite` has one chunk repeated on each node, if its outputs are too large for memory.
