# `--in-place` gave ranks the user's keys

**Found by** the outside test of the shared folder.

**Seen.** With `--in-place` in the user's home, ranks read `.ssh` and wrote `authorized_keys`.

**Cause.** Only the node's own hidden folders were looked for.

**Fix.** `mpirun` and each node search the folders with the one list of secrets, and refuse those that hold any.

**Test.** `no_key_that_setting_up_writes_reaches_a_job` in `testing/system/tests/operator/hostile.rs`.

**Cost.** Each reads up to 20,000 entries of the folder when the job starts. A key that lies beyond those is missed.
