# A copy that had lost files was sealed

**Found by** the outside test of the core.

**Seen** A cleaner emptied a node's `/dev/shm` while a model arrived, or while a folder was unpacked. Kernels ran without those files, and the job exited with 0.

**Cause** A seal covered whatever was there when it was made.

**Fix** It is made only if every file of the job, or every member of the archive, is there. Otherwise the host makes a new copy.

**Test** `a_folder_that_has_lost_a_file_is_not_sealed` in `crates/runtime/software/src/seal.rs`.

**Cost** One more `lstat` for each file.
