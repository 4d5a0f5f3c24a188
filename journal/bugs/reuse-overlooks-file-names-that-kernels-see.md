# Reuse overlooked the names that kernels see

**Found by** the outside test of data and reuse.

**Seen** `resume` kept the output of a shot that had moved to another file. A series reused everything when a broadcast file got another extension.

**Cause** Only bytes were compared.

**Fix** `resume` computes a chunk again if its file has another name. A series' keys cover the names of exported broadcast files.

**Test** `the_names_that_kernels_see_and_an_environment_that_was_sent_unasked_are_part_of_the_work` in `testing/system/tests/jobs/reads.rs`.

**Cost** The first job of a series after the upgrade reuses nothing.
