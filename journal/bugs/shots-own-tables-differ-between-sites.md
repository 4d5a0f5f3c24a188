# Shots' own tables differed between sites

**Found by** an independent test of kernels and their nodes.

**Seen** Each chunk read its own table, and one site had an old copy of the folder. The result mixed both, with exit 0.

**Cause** A path was compared only if two reports named it, and nothing looked at the register before the job was saved.

**Fix** [The closing check](../the-closing-check.md).

**Test** `a_file_that_only_one_chunk_reads_is_compared_before_the_job_is_saved`.

**Cost** See that page.
