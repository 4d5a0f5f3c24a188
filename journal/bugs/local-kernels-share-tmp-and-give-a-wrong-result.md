# Local kernels shared `/tmp`

**Found by** the outside test of the clients.

**Seen** Kernels that used one name in `/tmp` read each other's files, and the job exited 0 with a wrong result.

**Cause** Local kernels had no sandbox.

**Fix** In [its mount namespace](local-kernel-overwrites-the-users-model.md) each kernel has its own `/tmp`, `/var/tmp` and `/dev/shm`. The job's files, the programs that it names and the folder in which the user works stay in sight there.
On a machine without namespaces, only `$TMPDIR` is a kernel's own.

**Test** `local_kernels_that_run_at_once_have_temporary_folders_of_their_own` in `testing/system/tests/jobs/own_files.rs`.

**Cost** A local kernel no longer finds other files in the machine's `/tmp`.
