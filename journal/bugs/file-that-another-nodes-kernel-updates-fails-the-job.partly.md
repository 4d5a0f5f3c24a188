# A file that another node's kernel added to failed the job

**Found by** an independent test of the fixes to what kernels read.

**Seen** A sound job failed because a list in a `writable` folder had changed.

**Cause** A node knows only its own kernels' writes.

**Fix** A file there that has only grown is no input. Left: one that the command names, or that such a kernel rewrites.

**Test** `a_model_that_kernels_only_read_must_not_change_in_a_writable_folder_either`.

**Cost** None.
