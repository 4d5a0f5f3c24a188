# A kernel's socket no longer fitted in its home

**Found by** an independent test of the fixes.

**Seen:** A kernel that bound `$PWD/solver-control.sock` failed with `AF_UNIX path too long`.

**Cause:** Its home lay in a folder named after the job's number, [which had grown](job-after-restored-replicas-gets-another-users-result.md) to 16 digits.

**Fix:** That folder's name has no number. Its random part keeps it apart.

**Test:** `a_kernels_home_has_a_short_path` in `testing/system/tests/jobs/results.rs`.

**Cost:** None.
