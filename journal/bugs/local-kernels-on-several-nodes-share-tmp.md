# With `--nodes`, local kernels shared `/tmp`

**Found by** the review of the clients' fixes.

**Seen** Chunks that ran at once read each other's files, and the job exited 0 with a wrong result.

**Cause** A chunk's ranks were started as those of one node, which share memory, so they had no mount namespaces.

**Fix** Each rank runs as on a node of its own, by the same code as in a cluster, and is shielded like any other kernel.

**Test** `local_kernels_that_run_at_once_have_temporary_folders_of_their_own` in `testing/system/tests/jobs/own_files.rs`.

**Cost** Local ranks talk over the loopback interface, which is slower than shared memory.
