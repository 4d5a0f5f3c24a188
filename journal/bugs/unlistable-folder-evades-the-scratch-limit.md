# A folder that could not be listed evaded the scratch limit

**Found by** the outside test of security.

**Seen.** A kernel kept 300 MB in a folder of mode 0300, under a limit of 20 MiB.

**Cause.** The meter took a folder that it could not list for empty. So it did one whose path was too long.

**Fix.** It opens such a folder to its own account while it counts, and goes by descriptors and not by paths.

**Test.** Two new cases of `a_kernel_that_exceeds_a_limit_is_told_which` in `crates/runtime/executor/tests/kernels.rs`.

**Cost.** A program can see a closed folder's mode change for a moment. Folders nested more deeply than the limit on open files
count as over the limit.
