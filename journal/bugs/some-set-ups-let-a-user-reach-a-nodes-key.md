# Some set-ups let a user reach a node's key

**Found by** reading the sandbox.

**Seen.** Not shown on real processes. A user who is logged in could hand her job a descriptor through a `wrapper`, before Linux 5.19, or for `chmod` on a node with only `readable` folders. With both a `wrapper` and `writable` folders, an image could leave a setuid file or move a hidden folder into sight.

**Cause.** A wrapper must mount, which Landlock forbids, and older versions of Landlock cannot lie over the namespaces. The node carried out `chmod` itself only if it listed exports, `writable` folders or a `network`.

**Fix.** It does so for `readable` folders too. It refuses to start in the other set-ups, unless `users_log_in = false` rules out the descriptor, or `uncontained = true` accepts all.

**Test.** `a_node_starts_only_where_no_user_has_a_way_out`, in `crates/runtime/daemon/src/node/safety.rs`, and `a_sandbox_with_a_listed_folder_has_a_guard` in the executor.

**Cost.** Operators of nodes with a `wrapper`, or with Linux before 5.19, must add a line.
