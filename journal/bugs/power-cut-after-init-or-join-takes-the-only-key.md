# The folder of a new key was not durable

**Found by** an independent test of syncs and power cuts.

**Seen.** Traces of `init` and `join` had no sync of the new folders' names. An emulated cut lost the root key, and a user's key with her invitation spent.

**Cause.** `write_file` made folders, and synced only the last.

**Fix.** It syncs each folder above that is on the same disk. `init` syncs the names of the secrets.

**Test.** `the_new_folders_of_a_users_key_are_synced` in `testing/system/tests/operator/hosts.rs`.

**Cost.** A few syncs for each key or certificate. Not measured.
