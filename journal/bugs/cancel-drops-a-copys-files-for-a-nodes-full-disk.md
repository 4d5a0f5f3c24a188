# A cancel dropped a copy's files for a node's full disk

**Found by** the outside test of the clients.

**Seen.** Under `--no-shared-folder`, a result that was written whole before the disk filled never came back.

**Cause.** A node refused to return a copy from a full disk, counting on a restart, which a cancelled job never gets. To return a file also took room for a second copy.

**Fix.** A node whose ranks are stopped asks its gateway whether the job is cancelled. If so, it serves the files through hard links, which take no room, and says that the last ones may be cut short.

**Test.** `a_cancel_returns_a_copys_files_from_a_full_disk` in `testing/system/tests/mpi/unshared.rs`.

**Cost.** Protocol: one more question to the gateway. Under an earlier gateway, or where no link can be made, the files still need room.
