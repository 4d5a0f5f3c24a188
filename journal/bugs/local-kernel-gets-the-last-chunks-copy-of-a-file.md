# Under `--local`, a kernel got the last chunk's changed copy of a file

**Found by** the review of the fixes to globs and `--local`.

**Seen** A kernel that edited a named file in `/tmp` found it edited already, with exit 0. [The fix before](local-kernel-reads-an-old-scratch-file-in-tmp.md) had caused it.

**Cause** The file was copied once for a sandbox, which serves many chunks.

**Fix** A sandbox with such copies serves one chunk, and the copy keeps the file's time.

**Test** `jobs/own_files.rs`, `a_local_kernel_can_write_to_a_scratch_file_that_a_trial_by_hand_has_left`.

**Cost** A new sandbox and a new copy for each such chunk.
