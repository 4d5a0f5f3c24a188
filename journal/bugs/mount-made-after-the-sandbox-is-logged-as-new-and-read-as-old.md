# A new mount was logged as new and read as old

**Found by** an independent test of kernels and their nodes.

**Seen** Kernels read what no host had any more, with exit 0.

**Cause** A sandbox keeps the mounts with which it began, and the node hashes the host's.

**Fix** A sandbox is given up, with its attempt, once it has used a path below a point at which the host's mounts have changed.

**Test** `an_attempt_does_not_count_if_it_misses_a_late_mount_or_meets_an_upgrade_that_is_undone`.

**Cost** One `poll` for each attempt, and one attempt for each such mount and sandbox.
