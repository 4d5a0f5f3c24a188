# A local kernel overwrote the user's model

**Found by** the outside test of the clients.

**Seen** Under `--local`, a kernel that wrote to `{model}` changed the only copy.

**Cause** Local kernels got the original's path, and no sandbox.

**Fix** Each kernel has a mount namespace in which the job's files are read-only (`sandbox/shield.rs`). A node's whole sandbox would hide what the user has installed.
Where there are no namespaces, kernels get copies.

**Test** `a_local_kernel_cannot_change_the_users_files` in `testing/system/tests/jobs/own_files.rs`.

**Cost** A few mounts for each sandbox, or else one copy of the job's files.
