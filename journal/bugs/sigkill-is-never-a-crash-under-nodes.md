# `SIGKILL` was never a crash under `--nodes`

**Found by** an independent test of kernels and their nodes.

**Seen** Exit 0 with 54 of 60 rows.

**Cause** The loader that is run to find a rank's MPI was taken for the kernel's first process, and all later ones for its leftovers.

**Fix** The watch begins anew as each kernel starts.

**Test** `a_process_of_a_rank_that_is_killed_from_outside_fails_the_attempt`.

**Cost** None.
