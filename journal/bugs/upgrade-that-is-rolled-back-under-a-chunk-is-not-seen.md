# An upgrade that was rolled back under a chunk was not seen

**Found by** an independent test of kernels and their nodes.

**Seen** Rows of two versions, with exit 0.

**Cause** A path was stamped only at its first use and at the end, and to exchange a link or a folder moves no file's stamp.

**Fix** Outside the system's folders it is stamped at every opening.

**Test** `an_attempt_does_not_count_if_it_misses_a_late_mount_or_meets_an_upgrade_that_is_undone`.

**Cost** One `stat` for each further opening. Not measured.
