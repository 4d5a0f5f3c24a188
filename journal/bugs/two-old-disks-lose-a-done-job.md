# Two old disks lost a done job that a third replica had

**Found by** the outside test of the known issues.

**Seen:** Of five replicas, three had a job. Two of those came back with older disks while the third was paused. The job was gone for good, and `doctor` exited 0.

**Cause:** A restarted replica needed answers from three others, and counted those of replicas whose own disks might be old.

**Fix:** An answer says whether its sender's disk is in doubt. Unless enough answers are from disks that are not, the replica waits until every voter has answered, and so finds the latest log that any of them has.

**Test:** `two_old_disks_wait_for_the_only_sound_copy` in `crates/core/consensus/src/tests/disks.rs`. `all_restart_together_with_one_disk_old_and_one_site_gone` now restarts the processes, and `all_machines_restart_together_with_one_disk_old_and_wait_for_the_last` the machines.

**Cost:** Availability. If the machines of two of five replicas restart together while a third is away, they wait for it, or for `--trust-disk`. So after a power cut everywhere all five must come back, where four were enough. [A restart of the process alone](one-restart-stops-two-running-replicas-of-three.md) puts no disk in doubt. An answer has one more field, which older builds pass over.
