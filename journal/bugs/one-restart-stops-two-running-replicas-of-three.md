# One restart stopped two running replicas of three

**Found by** the outside test of the known issues.

**Seen:** One site of three was lost, and another's replica was restarted with its disk intact. Nothing could be fetched until an operator acted.

**Cause:** A disk cannot tell that it is old, so after every start a replica needed to hear from both others.

**Fix:** With each write of its log, a replica notes the file's length and checksum in the machine's memory, in `/dev/shm`. That mark does not go back with the disk. If it matches at a start, the disk is not old, and the replica goes on after three seconds without the others' answers. Such a start ranks below any later recovery, so a mark that was left on an earlier host does no harm. After a restart of the machine, or in a new container, there is no mark, and an old disk looks just like a sound one. Then the replica still waits, and now says that `--trust-disk` is the way out.

**Test:** `two_replicas_of_three_go_on_after_one_of_them_is_restarted` in `testing/system/tests/replicas.rs`; `only_the_file_that_was_last_vouched_for_is_current` in `crates/runtime/wal/tests/log.rs`; `two_of_three_go_on_after_a_restart_of_their_processes` and the three tests after it in `crates/core/consensus/src/tests/disks.rs`; and the storms from seed 300 on.

**Cost:** One small file in `/dev/shm` for each replica's data folder. The mark was [later given a life of one minute](snapshot-with-memory-loses-a-done-job.md).
