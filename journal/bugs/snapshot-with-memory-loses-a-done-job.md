# A snapshot with memory lost a done job

**Found by** the review of the replicas' fixes.

**Seen:** A stopped replica's machine was snapshotted with its memory. A job was done while a second replica was down. The first went back to the snapshot while the third was paused, and the two elected a leader without the job.

**Cause:** The mark in `/dev/shm` went back with the disk, so the disk passed for current. Both starts from that state also took the same incarnation, so the replica that had heard of the first saw nothing wrong with the second.

**Fix:** There are two guards. A running replica writes the time into its mark every second, and a mark counts for only a minute. And of two starts from one state, the later ranks lower, so any replica that has heard of the earlier sends it to a full recovery. Both fail only if the other replica missed that start and the restored machine's clock is within a minute of the snapshot's. Nothing on the machine can show that, so `faults.md` says to reboot or remove the mark first. Marks also piled up: a replica that starts now removes its account's marks that no process has had for ten minutes.

**Test:** `a_machine_that_goes_back_with_its_mark_to_before_a_known_start_loses_nothing` in `crates/core/consensus/src/tests/disks.rs`, and the two tests in `crates/runtime/wal/src/mark.rs`.

**Cost:** Availability, while another replica of three is gone. A replica that was down for over a minute waits for it, or for `--trust-disk`, as it did before there were marks. So may one that dies again within three seconds of a start. The mark has one more line, and one without it does not count.
