# A failed read of a cache's index deleted its stages

**Found by** an independent test of disks that fail.

**Seen** A holder deleted all 20 sound chunks as it started. One flipped bit did the same.

**Cause** Any error or damage was taken for the end of the log, and the other objects for strays.

**Fix** A folder whose logs cannot be read is not opened, and is tried again every two seconds. Kept outputs are in two logs, and the second is read beyond damage.

**Test** `a_log_that_cannot_be_read_costs_no_kept_output` and `each_log_makes_good_the_damage_to_the_other`, in `crates/runtime/daemon/src/cache/disk/tests.rs`.

**Cost** A second record for each kept output. Damage to one record in both logs still costs that output.
