# Another site's version won while the user's site was busy

**Found by** an independent test of kernels and their nodes.

**Seen** All chunks ran without a table that the user's site had.

**Cause** A path was compared only if two reports named it, and nothing looked at the register before the job was saved.

**Fix** [The closing check](../the-closing-check.md).

**Test** `a_file_that_only_one_chunk_reads_is_compared_before_the_job_is_saved`. Its `absent` case has the same cause.

**Cost** See that page.
