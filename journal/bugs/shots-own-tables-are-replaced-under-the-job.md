# Shots' own tables were replaced under the job

**Found by** an independent test of kernels and their nodes.

**Seen** All tables were written again in mid-job, and the result mixed old and new.

**Cause** A path was compared only if two reports named it, and nothing looked at the register before the job was saved.

**Fix** [The closing check](../the-closing-check.md).

**Test** `a_job_fails_if_a_file_changes_that_only_an_earlier_chunk_has_read`.

**Cost** See that page.
