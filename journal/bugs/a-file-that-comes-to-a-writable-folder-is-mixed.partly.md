# A job mixed two lists of a writable folder

**Found by** the review of the tracing of reads.

**Seen** Kernels read all files of a named folder, which gained one in mid-job. The job exited 0 with outputs of both states.

**Cause** Any list of a folder where kernels may write was allowed to change, since they might be filling it.

**Fix** The trace notes the folders in which kernels make or remove names. The list of any other that the job points to must stay the same at each site.
In a folder that they do fill, a node remembers the names that it first found. The job fails if a kernel reads a file that has come since, or misses one that was read, unless the job's own kernels have done that.
A file that kernels open for update and that another has replaced counts as changed, since no write through a descriptor does that.
**Still open:** a kernel that uses only the names in a folder that it fills. Nor can the trace tell who has written in place to a file that kernels open for update: it does not see `write`, and to hold that up would slow every kernel. Such work is no longer reused.

**Test** `jobs/reads.rs`, `a_named_folder_where_kernels_may_write_keeps_its_names_unless_they_fill_it_themselves`, and `others_may_not_change_the_data_in_a_folder_that_kernels_fill`.

**Cost** A job that lists such a folder now fails if another job writes there, unless the path has "cache" in it. `rmdir` and `mknod` are held up like the other calls.
