# A replica that once failed to make a job's folder never took the job

**Found by** the outside test of the core.

**Seen:** Two replicas of three refused `mkdir` for one second. With all disks well again, the job stood at "5 of 5 computed, 0 saved".

**Cause:** The error was only logged, and folders were made again only when the set of jobs changed.

**Fix:** The replica tries again every second. Meanwhile it keeps the folder of the job from which this one is to inherit.

**Test:** `a_folder_that_the_disk_has_refused_is_tried_again` in `crates/runtime/daemon/src/replica/reducer_io/tests.rs`.

**Cost:** None.
