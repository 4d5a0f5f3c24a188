# An input that a rank moved to its home was destroyed

**Found by** the second outside test of the clients.

**Seen.** After `mv survey ~/done/` the job failed with "files were lost", and the delivery removed the user's original all the same.

**Cause.** A move to another file system is a read and a removal, and the result listed the removal like any other.

**Fix.** If ranks have left files in folders that go with the job, the delivery keeps and names every file of the user's that they read and then removed, also if a new file has taken its name. Each node looks for such files before it stops, so this holds for a job that fails or is cancelled too. A move to `$TMPDIR` or another place for scratch counts as a removal, as it does under a batch system.

**Test.** `files_beside_the_working_directory_or_at_home_fail_the_job_but_caches_and_scratch_do_not` in `testing/system/tests/mpi/losses.rs`.

**Cost.** Such a job, whose exit code is not 0 anyway, also leaves inputs that it meant to remove or replace. One message between sites has a new field, and a node sends one more list when it stops. An earlier build ignores both.
