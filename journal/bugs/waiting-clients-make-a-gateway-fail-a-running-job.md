# Waiting clients made a gateway fail a running job

**Found by** an independent test under load.

**Seen.** 130 `wait` commands used up a gateway's descriptors for a moment, and a sound job failed with "Too many open files".

**Cause.** Every error in reading an export's rules, a file's headers or its hashes counted as the file's fault. Nothing bounded a user's connections.
A replica or a store host that lacked a descriptor also took its copy for damaged.

**Fix.** `storage/src/passing.rs` says which errors are the host's passing trouble, and all those places ask it and try again.
Users' connections take at most half of a gateway's descriptors, and one user's at most seven eighths of that.

**Tests.** `no_lack_of_descriptors_is_fatal_to_a_read` and `one_user_leaves_connections_to_another_and_both_leave_half_of_the_descriptors`.

**Cost.** Under a hard limit of 1,024, a user's 449th command at one gateway is treated as in an outage.
