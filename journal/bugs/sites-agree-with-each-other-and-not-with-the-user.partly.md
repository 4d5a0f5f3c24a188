# The sites agreed with each other and not with the user

**Found by** an independent test of the stated limits.

**Seen** The user had corrected a table that an installed solver reads. All nodes had the old one, and the job exited with 0 and another result than `--local`.

**Cause** The client compared only the files that the command names. Nobody knows the others until a kernel has read them.

**Fix** A client that waits for a job holds the finished register against its own files, and fails by name if one differs that it had at the submission. `fetch` still gives the result. A file that the machine lacks says nothing, and a job whose `--sites` leave out the user's is not compared, as in the closing check.
Left: a file above 1 GiB.

**Test** `so_is_one_that_the_kernel_finds_by_itself` in `jobs/versions.rs`.

**Cost** A job that has read more than the system's files and its own costs one more request, and the client hashes those files, up to 1 GiB each.
