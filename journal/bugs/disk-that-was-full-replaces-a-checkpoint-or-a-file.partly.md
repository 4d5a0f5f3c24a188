# A disk that had been full replaced a checkpoint, or a file of the user's

**Found by** an independent test of MPI jobs. Its script was `disk-that-was-full-empties-the-users-file`.

**Seen.** A node's disk was full while a rank wrote, and had room again afterwards. The rank did not check the write. Its empty file replaced a good checkpoint, or under `--no-shared-folder` the user's table, with exit 0.

**Cause.** The node looked at its disk only when it took the checkpoint, or returned the copy.

**Fix.** It looks every 10 ms. Once it has seen the disk full it hands in nothing more, and the job restarts from its last checkpoint on other nodes.

Linux tells only the writer of such a failure. So [the ranks' library reports it](disk-that-is-full-for-a-moment-empties-a-file.partly.md) too. To serve `$GRIDSPAN_CHECKPOINT` through the mount would be exact, but does nothing for sites that cannot mount, and was not built.

**Test.** `a_disk_that_has_been_full_costs_neither_a_checkpoint_nor_a_file` in `testing/system/tests/mpi/losses.rs`.

**Cost.** A thread and 100 calls of `statvfs` a second for each job on a node. A rank that itself fills the disk and recovers is restarted. Not measured.
