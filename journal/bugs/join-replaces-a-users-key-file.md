# `join` and `init` replaced files that were not theirs

**Found by** the generated test that puts a user's file at every path that a command writes.

**Seen.** `join --home` replaced an `authority.pem` in that folder, with exit 0. `init` replaced two files in the root's folder, and those with its secrets' names.

**Cause.** Only a certificate, or a root key, made a folder count as used. A `key.pem` did not.

**Fix.** A new home or root claims its folder first, and is refused if a file has one of its names. A secret replaces only an earlier secret.

**Test.** `no_command_destroys_a_file_that_lies_where_it_writes` in `testing/system/tests/operator/planted.rs`.

**Cost.** One more synced file in each home.
