# A crash beside 256 other processes was not seen

**Found by** an independent test of kernels and their nodes.

**Seen** Exit 0, although a solver had crashed.

**Cause** Further processes were silently not followed.

**Fix** All are followed. The sandbox's limit on tasks bounds them.

**Test** `only_a_death_that_the_kernel_has_meant_is_harmless_wherever_it_happens`.

**Cost** One of the node's descriptors for each living process.
