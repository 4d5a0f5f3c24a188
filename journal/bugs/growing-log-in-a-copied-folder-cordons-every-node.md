# A growing log in a copied folder took every node out of service

**Found by** the outside test of the clients.

**Seen.** Under `--no-shared-folder` the job restarted on one node after another, and each then took no work for a minute.

**Cause.** The folder answers a read of a file that has changed with `EIO`. Where the node copies a file, that was taken for an error of its own disk.

**Fix.** There too, the error is no longer passed on as the system's. The job fails, and names the file.

**Test.** `a_log_that_grows_while_it_is_copied_is_not_taken_for_a_failed_disk` in `testing/system/tests/mpi/unshared.rs`.

**Cost.** None.
