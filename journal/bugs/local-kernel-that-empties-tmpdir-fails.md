# A local kernel could not empty its `$TMPDIR`

**Found by** the review of the clients' fixes.

**Seen** `rm -rf "$TMPDIR"/*` gave "Device or resource busy", and the job failed.

**Cause** The kernel's `$TMPDIR` was also its `/tmp`, which holds mount points.

**Fix** Another folder of the sandbox appears as `/tmp`. It is cleared between chunks too.

**Test** `a_local_kernel_may_empty_its_temporary_folders` in `testing/system/tests/jobs/own_files.rs`.

**Cost** None.
