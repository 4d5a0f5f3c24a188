# A local job failed if its kernels linked a large model

**Found by** an independent test of the latest fixes.

**Seen.** The model was said to have changed.

**Cause.** A new link moves a file's stamp, and the tracing took a second use for one of another file.

**Fix.** The same file with the same size and date is no other. Folders that kernels write in are compared by their real paths.

**What is left.** A kernel that replaces an older file of its own by a rename from another folder still fails the job, since renames are not traced.

**Test.** `a_local_job_s_kernels_may_link_a_large_file_and_add_to_their_own_by_another_way` in `jobs/own_files.rs`.

**Cost.** None.
