# An unsaved step mixed shots' own tables of two sites

**Found by** an independent test of the fixes to what kernels read.

**Seen** A step's result had rows of both versions.

**Cause** Steps have no closing check.

**Fix** A step in which only one of several sites has read some file of data is run again as a job. The lease remembers what that job has confirmed, and later steps that read the same are direct again.

**Test** `test_an_unsaved_step_does_not_mix_sites_that_differ_in_its_chunks_own_tables`.

**Cost** Such a step is computed twice, whenever it reads a file that the lease has not seen.
