# A local kernel that emptied its `/tmp` deleted the user's folder

**Found by** the review of the clients' fixes.

**Seen** `rm -rf /tmp/*` in a kernel emptied `/tmp/project`, with the input, and the scratch space of the job.

**Cause** The user's folder, installations and all the job's scratch space were shown writable in the kernel's `/tmp`.

**Fix** They are read-only. In the user's folder a kernel may still write where its command names a path: to that file or folder, or to the folder of a file that is not there yet. What is opened in this way can be deleted, apart from the job's own files.

**Test** `a_local_kernel_may_empty_its_temporary_folders` in `testing/system/tests/jobs/own_files.rs`.

**Cost** A kernel cannot write to a place in `/tmp/project` that its command does not name.
