# A running job kept reading a closed export

**Found by** the outside test of security.

**Seen.** Kernels that started well after an export was closed to their user still read it.

**Cause.** The rules were read once for each job, and its sandboxes were used again.

**Fix.** A node reads the rules every second while it has jobs or warm kernels. When they change for a user, it gives up that
user's sandboxes and idle kernels. A kernel or a rank that is running keeps its view until it ends.

**Test.** `kernels_that_start_after_an_export_is_closed_do_not_see_it` in `testing/system/tests/site/rules.rs`.

**Cost.** Each busy node reads its exports' rules once a second for each user.
