# An argument sent a key to the ranks

**Found by** the outside test of security.

**Seen.** `mpirun cat ~/.ssh/id_ed25519` sent the key to the replicas and the ranks.

**Cause.** Only the shared folder asked the list of secrets.

**Fix.** Every file that is opened as an input or for an upload is checked against the list, and archives of software and of
folders leave secrets out.

**Test.** `no_key_that_setting_up_writes_reaches_a_job` in `testing/system/tests/operator/hostile.rs`.

**Cost.** A job that names such a file is refused, also with `--local`.
