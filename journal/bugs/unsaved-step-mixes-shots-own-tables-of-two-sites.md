# An unsaved step mixed shots' own tables of two sites

**Found by** an independent test of the fixes to what kernels read.

**Seen** A step's result had rows of both versions.

**Cause** Steps have no closing check.

**Fix** A step in which only one of several sites has read some file of data is run again as a job. The lease remembers what that job has confirmed, and later steps that read the same are direct again.

**Test** `test_an_unsaved_step_does_not_mix_sites_that_differ_in_its_chunks_own_tables`.

The test first demanded the result. In 3 of 20 runs on a busy machine it failed. The logs of two later failures showed a job that named the missing file after three nodes of other sites had tried a chunk.
For a while the test also accepted that message. The scheduler now waits for a site that has not tried the chunk, and the test demands the result again. With an export in `/tmp` it got a mixed result, from saved jobs too, which is among the known issues.

**Cost** Such a step is computed twice, whenever it reads a file that the lease has not seen.
