# Ranks read and replaced the root key

**Found by** the outside test of security.

**Seen.** `mpirun` from a folder above `gridspan/root` let a rank print the root key and replace it.

**Cause.** The list of secrets had only the key's old name, and not the sites' secrets.

**Fix.** The list names the root key, its folder, sites' secrets and keys that are half written. A test ties it to all that
`init`, `up` and `join` write.

**Test.** `no_key_that_setting_up_writes_reaches_a_job` in `testing/system/tests/operator/hostile.rs`.

**Cost.** None.
