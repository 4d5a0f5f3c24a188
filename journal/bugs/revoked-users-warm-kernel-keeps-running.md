# A revoked user's warm kernel kept running

**Found by** the outside test of security.

**Seen.** Twenty seconds after its user was revoked, a warm kernel copied a file from an export that was closed to her.

**Cause.** Only other work, or ten minutes, ended a warm kernel.

**Fix.** A node stops the warm kernels of a user who is revoked, or for whom the exports' rules have changed.

**Test.** `a_warm_kernel_stops_when_an_export_is_closed_to_its_user_or_she_is_revoked` in
`testing/system/tests/operator/users.rs`.

**Cost.** None.
