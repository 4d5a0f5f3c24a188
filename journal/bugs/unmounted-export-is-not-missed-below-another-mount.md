# An unmounted export was not missed below another mount

**Found by** an independent test of the operator's tools.

**Seen.** A glob ran without the files of a disk that had gone.

**Cause.** Any mount above the folder counted as its disk.

**Fix.** The depth of the nearest mount point is recorded, and must not fall.

**Test.** `a_disk_is_missed_that_was_mounted_inside_another`.

**Cost.** An export that is moved to an outer mount on purpose needs `gridspan forget`.
