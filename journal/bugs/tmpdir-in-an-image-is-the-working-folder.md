# `$TMPDIR` in an image was the working folder

**Found by** an earlier check, which listed it in the known issues.

**Seen.** A scratch file there got the warning that advises keeping it in `$TMPDIR`.

**Cause.** A wrapper shows the kernel no other place to write.

**Fix.** It is `.gridspan-tmp` in that folder, a name that no glob takes.

**Test.** `what_a_kernel_in_an_image_leaves_in_tmpdir_is_neither_collected_nor_warned_of` in `testing/system/tests/jobs/software.rs`.

**Cost.** One `mkdir` for each such kernel.
